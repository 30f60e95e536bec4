# Reads waited 3 s for a replica that answered only pings

> IC5

**How it showed.** A page of drops took 3.28 s, where a read should wait under 2 s. The first replica in the order of asking had been running for only a few seconds.

**Cause.** [A replica that answers pings](reads-waited-for-frozen-replicas.md) kept the whole 3 s of its call, and no other was asked meanwhile. Three such replicas took 9 s.
That fits the record, as 3 s and then a quick answer. But it has only the whole time, and a full page is also slow to format in a cold JVM on starved cores.

**Fix.** `DropExporter` asks the next replica once a third of the read's 1.85 s is over. The earlier call goes on, and the first good reply counts.

**Cost.** A page that takes over 0.6 s is made by two replicas, and one that takes over 1.2 s by three. With three nodes on part of one core, a backup of 3 million drops beside a `verify` took 106 s, and 88 s with 32bc6016, in one run each.

**Test.** `PartitionHostTest.aReadDoesNotWaitOutAReplicaThatAnswersOnlyPings`.

## All three answer only pings

**How it showed.** The 503 came after 4.2 s.

**Cause.** Each call kept its own 3 s, for the sake of slow machines.

**Fix.** All calls end with the read's 1.85 s. The next replica is asked after a quarter of that, so that the last has half.

A review found that a page which always takes 2 to 3 s could then never be read. So a replica goes on with a page whose caller has left, and gives it to a repeat (`SlowReads`).

**Cost.** Such a page first gets 503, and a node keeps up to 16 of them for 10 s. With three nodes and the command on one shared core, a backup of 1.5 million drops took 30, 36 and 54 s, and 31, 37 and 44 s before.

**Tests.** `PartitionHostTest.aReadDoesNotWaitOutThreeReplicasThatAnswerOnlyPings` and `PartitionHostTest.aPageThatTakesLongerThanAReadMayWaitIsServedToARepeat`.
