# The retraction of an unsaved batch changed its answer with each split

> Found by the recorder

**How it showed.** In an independent tester's record, a load's batch that had never been saved was retracted twice. Both answers had version 0 and took nothing, but one named shard 5 and the other shard 12. No drop was affected.

**Cause.** The answer named the shard that gave it. For a saved batch that is always the same; for an unsaved one it is the present leaf.

**Fix.** An answer with version 0 names no shard.

**Test.** `RemovalRoutesTest.theRetractionOfAnUnsavedBatchHasOneAnswerWhicheverLeafGivesIt`.
