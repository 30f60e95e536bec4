# A late retraction took drops after its load was closed

> RM2, N4

**Found by** an independent tester.

**How it showed.** One request of a load's retraction waited in a paused node. The retraction was closed with 1,500 rows saved. The node woke, took 500 more, and every plan listed the load as open again.

**Cause.** Any batch that still had rows resumed a closed retraction, and the route had no revision.

**Fix.** Shard 0's entry names the load's revision, and resumes a closed retraction only at that.

**Cost.** A new entry, at level 8. Over HTTP, the first batch of a resumed retraction gets 428 or 412, which our clients follow.

**Test.** `ConditionalRemovalsTest.aLateRetractionResumesNoneThatWasClosed`.
