# After a restore, an erasure that had taken nothing took later drops

> K3

**Found by** a check of the recovery steps against a ledger; an independent tester showed it again.

**How it showed.** An erasure took nothing from a partition. After a restore of an older backup, or of the newest if the erasure had gone over HTTP, the same request took a drop that had been acknowledged after it.

**Cause.** Only a removal that took drops put its partition, and so its receipt, into the backups.

**Fix.** Every removal counts. After a restart, a partition finds the latest from what it keeps for the next purge, and from its expiries' receipts.
[The earlier objection](removals-that-backups-lacked.md) to this was that it makes the backups equal. It no longer loses a drop, since [a partition with other batches stays](backups-of-another-history.md). A list of ids in the store, replayed by a restore, would have been a second place for them, and was not built.

**Cost.** After any erasure or expiry, every backup has the present drops of every partition, and they share those files. They keep their own plans and road maps.

**Tests.** `BackupModelTest` sends every confirmed removal again after each restore.
