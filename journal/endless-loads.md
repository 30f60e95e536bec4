# The ingest token could fill the heap with loads

SE8, ST14.

**How it showed.** Posting loads to a restore that had ended killed nodes with heaps of 1 GiB in two minutes.

**Cause.** A partition keeps every load on the heap for ever, and only open ones were limited.

**Fix.** [That route is closed](forged-receipts.md). From format level 3 a partition opens no load beyond 131,072 loads and senders. A leader also opens none once the loads of all its replicas may fill a quarter of its heap. No id is forgotten.

**Cost.** Those limits, which the ingest token can use up; plain batches go on. With a heap of 1 GiB, a node may hold about 270,000 loads of one sender each. The second is the leader's own, so a follower with a much smaller heap, or many more replicas, has only the first.

**Test.** `StoreLimitsTest.newLoadsAreRefusedBeyondALimitAndKnownOnesKeepTheirAnswer`, `PartitionHostTest.aLeaderWhoseHeapIsFullOfLoadsOpensNoNewOne`.
