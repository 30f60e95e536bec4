# A failed backup's drops were read as if they were all

Found in a review. It has no id.

**How it showed.** A backup that failed part way, as on a full disk, left a `0.csv` that was cut off. `depot plan` on its directory exited 0, with a plan for those drops alone.

**Cause.** The drops were written under their final name, and only `depot restore` needs `backup.json`.

**Fix.** They go into hidden drafts, which are synced, and renamed once every partition has been copied. A backup that fails deletes them.

**Cost.** A failed backup keeps no partition's drops. After `kill -9`, its hidden drafts stay until the directory is deleted. What an earlier release left cannot be told from a user's files.

**Test.** `BackupCommandTest.aBackupThatFailsLeavesNoDropsToBeTakenForAll`.
