# A restore exited with 0 in a cluster that held another backup

> TB4

**Found by** an independent tester of backups.

**How it showed.** A cluster was restored from backup 2, which had been taken in a cluster restored from backup 1. There, a restore of backup 1 said "Restored 20 drops" and changed none of its 27.

**Cause.** A restore stays in each partition as a finished load, and so in later backups. That load was taken for proof that the same restore had begun in this cluster.

**Fix.** The load's id also covers the identity of the cluster that is restored into.

**Cost.** A restore from the store that 0.2.0 has begun must be finished by 0.2.0, or begun again in a new cluster.

**Tests.** `ClusterBackupsIT.aRestoreThatABackupRemembersIsNotTakenForOneIntoThisCluster`.
