# A stale replica of a deep shard was never deleted

> CS8

**Found by** an independent tester.

**How it showed.** A node that came back after being replaced kept its replica of shard 12,000, and every purge then exited with 1.

**Cause.** Groups on a disk were recognised by a number of up to nine digits. From shard 10,000 on it has ten.

**Fix.** Ten digits are taken, if they can be a shard's code. The other patterns of nine digits read partitions and shard numbers, not codes.

**Test.** `LocalReplicasTest.theDeepestShardIsAmongTheStoredGroups`.
