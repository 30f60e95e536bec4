# A new backup shared a damaged file, and was listed as sound

> LD6

**Found by** an independent tester.

**How it showed.** One bit of a stored file was flipped. `depot backups take` exited with 0, three backups were listed with no defect, and none could be restored.

**Cause.** Each backup read one in eight of the files that it shared, and none that only older backups had.

**Fix.** Each backup reads every file in the store. It shares none that fails, and each backup that has one is named.

**Cost.** A backup reads the whole store, and not an eighth of one backup. The nodes share that work. See [the decision](../decisions/sharing-by-bytes.md).

**Tests.** `BackupReadsTest.noNewBackupSharesARottenFileAndEveryOneThatHasItIsNamed`, `BackupReadsTest.aRottenFileThatOnlyAnOlderBackupHasIsFound`.
