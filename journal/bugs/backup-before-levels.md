# A backup from before format levels was refused as damaged

> ST17

ST17.

**How it showed.** The way up that docs/operate/upgrades.md gives ended with "backup.json is damaged".

**Cause.** The manifest required the hashes of receipts and loads, which those builds never wrote.

**Fix.** Both may be absent, if their files are. The restore then warns that a batch which is sent again counts twice.

**Cost.** None.

**Test.** `BackupRestoreIT.aBackupFromBeforeFormatLevelsIsRestoredWithAWarning`.
