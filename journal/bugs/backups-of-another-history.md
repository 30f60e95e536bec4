# A removal destroyed, or passed over, backups of another history

> LE5, K14, SU2

**Found by** independent testers of backups.

**How it showed.** After a take-over of an older backup, erasing one drop replaced a later backup's only copy of 50 others, and its versions then fell from plan to plan. An erasure of a drop that only the later backup had exited with 0, and a restore brought the drop back. So did an erasure during a loss.

**Cause.** The store compared the version numbers of removals, across histories that had parted.

**Fix.** `StoredHistory` compares two stored partitions by their digests, which it sums from the receipts in their files. So it needs no new format, and works on the backups of 0.2.0. A stored partition is replaced only if the cluster's descends from it, or has all its batches and removals in another order.
Otherwise it stays, the index notes that it lacks a removal, and the command exits with 1 and names it. The same goes for a partition that only the backup has. The schedule also asks whether a partition has parted from the newest backup.

Applying the removal to the stored files was not built: a partition does not keep a retraction's rows, or the id beside an empty erasure's polygons.

**Cost.** After such a take-over or an accepted loss, removals exit with 1 until the batches are sent again, the backup expires, or a purge deletes it. Later backups now keep their own times.

**Tests.** `BackupModelTest` mixes batches, the three removals, purges, added partitions, backups, losses and restores. Also `StoredBackupsTest.aLaterBackupKeepsItsOnlyCopyOfABatchUntilThatIsSentAgain` and `anErasureIsNotConfirmedWhileOnlyABackupHasAPartition`.
