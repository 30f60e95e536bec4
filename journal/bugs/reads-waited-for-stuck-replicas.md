# Reads waited 3 s for a replica that answered only pings

> IC5, VF4

Id: IC5, in part.

**How it showed.** A page of drops took 3.28 s, where a read should wait under 2 s. The first replica in the order of asking had been running for only a few seconds.

**Cause.** [A replica that answers pings](reads-waited-for-frozen-replicas.md) kept the whole 3 s of its call, and no other was asked meanwhile. Three such replicas took 9 s.
That fits the record, as 3 s and then a quick answer. But it has only the whole time, and a full page is also slow to format in a cold JVM on starved cores.

**Fix.** `DropExporter` asks the next replica once a third of the read's 1.85 s is over. The earlier call goes on, and the first good reply counts.

**Cost.** A page that takes over 0.6 s is made by two replicas, and one that takes over 1.2 s by three. With three nodes on part of one core, a backup of 3 million drops beside a `verify` took 106 s, and 88 s with 32bc6016, in one run each.

**Test.** `PartitionHostTest.aReadDoesNotWaitOutAReplicaThatAnswersOnlyPings`.

**What remains.** If all three answer only pings, the 503 comes after 4.2 s. They cannot be told from three that are at work, and to give those up at 2 s would refuse every export on a slow machine.
`PartitionHostTest.aReadDoesNotWaitOutThreeReplicasThatAnswerOnlyPings` is expected to fail.

**Tried, and undone.** All calls were ended with the read's 1.85 s. A page that always takes longer could then never be read, so a replica kept a slow page for the repeat.
An independent tester then showed that exports failed over a slow link on which they had worked (VF4), since it is the transfer that is slow there. That is worse than a late 503.
Still to try: let the asking node finish the transfer and keep the page, or send smaller pages.
