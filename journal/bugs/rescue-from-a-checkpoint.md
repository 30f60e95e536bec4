# A backup after a restart had only a checkpoint's drops

> GA1, WI2

**Found by.** The independent check, in `seeds` with seed 1, on starved cores.

**How it showed.** A backup ran while four nodes restarted. It had partition 1 at version 10, though the backup before it had version 77, and all three nodes of its replicas were up. It exited with 1, and warned that the latest batches might be lacking.

**Cause.** When no pin is to be had and the catalog is silent, a backup takes the latest version that most replicas offer. A replica that has just started stands at its checkpoint until a leader commits its log, and offered that. Here the catalog released the replicas, and then lost its leader for two seconds.
Our first guess was that replicas which still wait for the catalog had answered. A test of that passed without any fix: those have no state loaded.

**Fix.** A replica offers nothing until it has applied what was on its disk at its start, or an entry of a later term. If no other does, the backup gets a 503, and asks again.
At first such a replica did not count as answering either, so one restart beside a dead replica left nothing to rescue from the third, which had nearly every batch. A tester of the fix found that (WI2). It now counts.

**Cost.** If the catalog and a third replica fail between the start of the other two and their election, nothing can be rescued until one returns. Before, the checkpoint could.

**Tests.** `ReplicaRestartTest.aReplicaIsReplayingUntilItHasAppliedItsLog`, `PartitionHostTest.replicasThatHaveYetToReplayTheirLogsOfferNothingToRescue` and `butOneOfThemKeepsNoOtherFromBeingRescued`.
