# One wrong answer of the store deleted backups

> BA1, K4, LE3

**Found by** independent testers of backups.

**How it showed.** One listing that was answered with 200 and an empty body deleted every backup, and the next was called 1 again. One bad read of a backup's contents deleted that backup. A take-over deleted a later backup that lacked one file, with the only copy of 10,000 drops. Each command exited with 0.

**Cause.** A job wrote an index of the backups that it had found whole, and then deleted whatever that index did not need. The S3 client takes any reply of 200 for a last page.

**Fix.** `StoredBackups` starts from every entry of the index, and drops one only when it expires. Damage is a note on the entry, which a later job clears. While a backup's contents cannot be read, no file that was written up to then is deleted.
A page must say whether it is the last. A block is read three times before it counts as damaged. An empty index is written before the first file, so files without an index stop a job, and the index is read again before it is replaced.

**Cost.** The note is a new field of the index, from format level 6. A store in which 0.2.0 left files of a first backup, and never finished one, must be emptied by hand; the message says so.

**Tests.** `S3StoreTest`. `StoredBackupsTest.noWrongAnswersCostABackupOrAnId` hides objects from each call of a job in turn; also `aTakeOverKeepsALaterBackupThatLacksAFile` and `aBackupWhoseContentsAreAbsentKeepsItsFilesAndGetsItsRemovalsOnceTheyAreBack`.
