# The ingest token could fill the heap with loads

> SE8, ST14

SE8, ST14.

**How it showed.** Posting loads to a restore that had ended killed nodes with heaps of 1 GiB in two minutes.

**Cause.** A partition keeps every load on the heap for ever, and only open ones were limited.

**Fix.** [That route is closed](forged-receipts.md). From format level 3 a partition opens no load beyond 131,072 loads and senders. A leader also opens none once loads may fill a quarter of the heap of any node with a replica of the partition: a node may follow many leaders that each have room.
An open load counts with the 32 senders that it may gain. No id is forgotten.

**Cost.** Those limits, which the ingest token can use up; plain batches go on. With a heap of 1 GiB, a node may hold about 270,000 loads of one sender each. A leader asks each follower at most once a second while loads are opened, and waits up to 0.3 s for it.

**Test.** `StoreLimitsTest.newLoadsAreRefusedBeyondALimitAndKnownOnesKeepTheirAnswer`, `StoreLimitsTest.anOpenLoadCountsWithTheSendersThatItMayGain`, `LoadRoomTest`, `PartitionHostTest.aLeaderWhoseHeapIsFullOfLoadsOpensNoNewOne`.
