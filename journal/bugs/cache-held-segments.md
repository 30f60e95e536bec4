# The cache of results filled the heap

> TR2

TR2.

**Seen.** With 120 partitions on three nodes and a trickle of batches, every node's heap grew by 17 MiB a question, until one ended at the fiftieth.

**Cause.** `QueryResultCache` held the segments that a result was about, and counted only the result. A store sorts its memtable into a new segment on the heap for each version.

**Fix.** The segments are only compared, so they are held weakly. A segment that is in a snapshot is never collected, so no hit is lost.

**Test.** `QueryResultCacheMemoryTest`.
