# `restore --resume` began a restore beside other drops (TL3)

> TL3

Suspected by a tester of the operator's tools, and then shown on real processes.

**How it showed.** A backup had 100 drops in partition 0 and none in partition 1. Another cluster had the same drops in partition 1. `depot restore` refused, and named `--resume`, which exited 0 and left 200 drops.

**Cause.** `--resume` looked for the restore's own load in each partition that has drops, but a restore opens none where the backup is empty.

**Fix.** Drops there are accepted only if this backup's restore has begun in some partition. To refuse them always would be worse: such a partition takes batches during a restore, and the others would then hold theirs back for good.

**Cost.** A few more reads before a resumed restore.

**Test.** `BackupRestoreIT.thereIsNothingToResumeBesideDropsInAPartitionThatTheBackupHasEmpty`.
