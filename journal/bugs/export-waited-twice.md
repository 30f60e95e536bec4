# An export waited twice for a stuck replica

> A read that had used up its time went on to a pin

**Found** by a developer, in work on large clusters that was not released (6d3754e8).

**Cause.** If one replica answered pings but no reads, and the others lacked the version, the read waited out its limit and counted as unavailable. The route then pinned the partition to find out why, which could wait as long again.

**Fix.** Such a read ends at once, with a 503.

**Cost.** While a replica is stuck, a version that does not exist gets that 503 too.

**Test.** `PartitionHostTest.aReadThatHasWaitedOutOneReplicaEndsAsSilent`.
