# Two backups at once left one that could not be restored

> TO6

TO6. A tester of the operator's tools found it.

**How it showed.** Two `depot backup` commands started within a second, with the same `--out`. In 15 tries of 32, one exited with 0, the other overwrote its files, and `depot restore` refused the result.

**Cause.** Each found the directory empty, and wrote its first file only after it had connected.

**Fix.** A backup creates `.backup-in-progress`, which only one process can, and then looks at the directory again. It deletes that file last.

**Cost.** A backup that is killed leaves that file, as it leaves its drafts.

**Test.** `BackupCommandTest.aSecondBackupIsRefusedBeforeTheFirstHasWrittenAnything`.
