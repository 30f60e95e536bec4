# The schedule left removals out of the store

> BA3, TB3

**Found by** independent testers of backups.

**How it showed.** While the due backup failed on a nearly full store, an erasure over HTTP was still not stored after 153 s, and a restore brought its drop back. With one cut link, such an erasure waited about a minute.

**Cause.** The schedule looked for removals only when no backup was due, and then believed the first replica that answered.

**Fix.** `BackupSchedule` has two duties, each with its own back-off. It asks every replica. A job stores the partitions that it can before it reports one that failed.

**Cost.** Up to four small calls for each partition every ten seconds, in place of one.

**Tests.** `BackupScheduleTest` and `PartitionTransfersTest`.
