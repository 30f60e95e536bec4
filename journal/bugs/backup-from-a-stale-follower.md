# A backup from a follower that was behind lacked a confirmed retraction

> TB8

**Found by** an independent tester of backups.

**How it showed.** With one link cut, 12 loads that had saved no row were retracted, and a backup was taken. After a restore two were open, and their rows counted when they were sent again.

**Cause.** A replica was sent once it had the pinned version. Opening, closing or retracting a load may make no version.

**Fix.** The coordinator has the partition's leader commit an empty entry, and a replica is sent only once it has applied the log up to there.
For the same reason older backups lacked such a retraction, so a job now puts the partitions that it names into every backup.

**Cost.** One more entry for each partition and job, a call and a field of the upload's request, from format level 6. A backup needs each partition to have a leader.

**Tests.** `PartitionTransfersTest` and `StoredBackupsTest.everyBackupLearnsThatALoadWithNoSavedRowWasRetracted`.
