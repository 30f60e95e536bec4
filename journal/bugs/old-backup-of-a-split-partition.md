# The backup command of 0.3.0 left out a split partition's batch ids

> SH3

**Found by** an independent tester.

**How it showed.** It exited with 0. After a restore of that backup, a load of 500 rows that was sent again left 1,000 drops.

**Cause.** It follows an export's links through all shards, takes the last page's version for the partition's, and asks for the ids up to that. It got shard 0's. We believed that it failed, which it did only if the last shard's version was above shard 0's.

**Fix.** A split partition gives its ids only to a caller that names a shard. The old command now exits with 1, and says which to use.

**Test.** `ShardedBackupsIT.theIdsOfASplitPartitionAreGivenOnlyByShard`.
