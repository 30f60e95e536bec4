# A backup in files was restored below its format level, and its stream counted twice

> TF1

**Found by** an independent tester of the fix that gave streams their offsets, before it was released.

**How it showed.** A backup of a cluster at level 8 was restored into one of 0.4.0, as after a regretted upgrade. The stream was read again, as the manual says, and its rows counted twice.

**Cause.** Receipts with offsets have the old layout, so the old cluster took them, and never matched them. Unlike a backup in the store, one in files did not state its level.

**Fix.** From level 8 `backup.json` has the level, and `depot restore` refuses a cluster below it. The checksum covers it, so the command of 0.4.0 refuses such a backup too.

**Left:** the backup command of 0.4.0 writes no level, even of a cluster at level 8.

**Test.** `RestoreCommandTest.aBackupOfALaterFormatLevelIsRefused`.
