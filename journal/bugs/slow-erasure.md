# One erasure held a partition up for minutes

> ST13

ST13.

**How it showed.** The dry run of a comb of 48,000 vertices, over a million drops, kept the partition from taking batches for over two minutes.

**Cause.** Every replica counted the drops inside the log, under the store's lock, and again for each retry.

**Fix.** Dry runs are no longer logged: the leader commits a pin, and then counts alone. It counts a real erasure first too, outside the lock, and refuses one that takes over 200 million tests of a drop against an edge.

**Cost.** The leader counts an erasure twice, and one at the limit still holds the log up for some seconds. Replicas whose runs are merged differently may do some more work than it did. An erasure that is in a log already takes as long as before.

**Test.** `StoreLimitsTest.anErasureThatWouldHoldTheLogUpIsRefusedWhenItIsCounted`, `PartitionHostTest.dryRunsAreCountedOutsideTheLog`.
