# Batches for an unavailable partition kept out the others

> TR4

TR4.

**Seen.** Beside four batches of 6 MB that were sent again and again to an unavailable partition, 28 of 40 batches for a healthy one got 429.

**Cause.** A batch held its memory, and one of the node's 384 places, for all 8 s of its wait for a leader.

**Fix.** If the last attempt found no leader, or most replicas are down, a batch waits before its body is read. Those who wait share one command that changes nothing, and go on when it is answered.
A share for each partition would not do: two dead nodes take many partitions with them.

**Cost.** One more commit before the first batch after an election. Batches that were already read when the partition failed still hold their memory, once. A malformed batch for such a partition gets 503 before it gets 400.

**Test.** `PartitionHostTest.aBatchForAPartitionWithNoLeaderWaitsUnreadUntilThereIsOne`.

**One stuck search held every batch.** The batches that wait share one search for the leader. If its call was lost, they all waited for its 8 s, though a call of their own would have got through.
Another search now begins every half second. `PartitionHostTest.aStuckSearchForTheLeaderKeepsNoOtherBatchWaiting`.
