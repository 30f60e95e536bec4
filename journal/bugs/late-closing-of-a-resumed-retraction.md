# A late closing ended a retraction that had been resumed

> RM5

**Found by** an independent tester.

**How it showed.** A copy of a closing waited in a paused node while the retraction was resumed. It closed that again, and a plan had 1,000 of the load's 2,000 rows with no open load.

**Cause.** In a partition of one shard, resuming a retraction did not raise the load's revision.

**Fix.** The entry of [the same change](late-retraction-after-a-closing.md) raises it. Older entries keep their rules.

**Cost.** None beyond that entry.

**Test.** `ConditionalRemovalsTest.aLateClosingEndsNoRetractionThatWasResumed`.
