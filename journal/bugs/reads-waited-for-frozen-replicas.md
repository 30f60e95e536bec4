# Reads waited 3 s for each frozen replica

> PC1

PC1.

**Seen.** Drops, receipts and versions took 3 s with one frozen replica and 6 s with two, where a read should wait under 2 s.

**Cause.** `DropExporter` gave each replica in turn the whole timeout of a slow call.

**Fix.** The replicas share a read's 1.85 s. One is left when its share is over and it misses a ping. One that answers pings is at work, and keeps its 3 s. [The next is now asked meanwhile](reads-waited-for-stuck-replicas.md).

**Test.** `PartitionHostTest.aReadDoesNotWaitOutFrozenReplicas`.
