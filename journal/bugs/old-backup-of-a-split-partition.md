# The backup command of 0.3.0 left out a split partition's batch ids

> SH3, OT2, TO5

**Found by** an independent tester.

**How it showed.** It exited with 0. After a restore of that backup, a load of 500 rows that was sent again left 1,000 drops.

**Cause.** It follows an export's links through all shards, takes the last page's version for the partition's, and asks for the ids up to that. It got shard 0's. We believed that it failed, which it did only if the last shard's version was above shard 0's.

**A first fix** gave a split partition's ids only to a caller that named a shard. Another tester showed that this also refused the command of 0.4.0, which names none for shard 0, from the first upgraded node on. The two commands ask for the ids in just the same way.

**Fix.** They differ earlier: only that of 0.3.0 follows a link into a second shard with `Prefer: rescue` and the binary format. That request gets 409, which says which command to use. There is such a link whenever a child has any change.

**Cost.** `PartitionClient.exportCurrent` with three arguments made the same request, and is deleted.

**Test.** `ShardedBackupsIT.onlyABackupThatKnowsOfShardsCanCopyASplitPartition`.
