# A node that woke purged the backups again

> LE2

**Found by** an independent tester of pauses.

**How it showed.** A purge's job waited in a paused node, and was finished through another. Two minutes and three backups later the node woke, and all of them were deleted.

**Cause.** Only the coordinator's memory knew a finished job, for two minutes.

**Fix.** The index keeps the last 1,000 backups, purges and take-overs that clients asked for, written together with their effect. A job may also name [a revision](../decisions/late-requests.md), the highest id of a backup, which covers one that its client gave up; the commands do. A restore that has finished repeats none of its steps, so it brings back no road map that was removed since.

**Cost.** A new field of the index, from format level 6, and one more request for each job.

**Tests.** `ClusterBackupsIT.aLateJobDeletesNoBackupAfterItsCoordinatorHasRestarted` and `aRestoreFitsAClusterThatHasAnotherPartitionAndAnotherMap`.
