# Part of a month, or small retractions, ended data nodes

> K42, LE6, LE11

**Found by.** Independent testers of limits and of earlier leads.

**How it showed.** On heaps of 128 MiB, a question for 29 days of a month of 10 million places ended all three replicas. A nightly `last` did so after each restart. A plan after retracting 16,000 drops from each of 24 partitions ended one or two.

**Cause.** The part of the month was copied to the heap, under no limit. Views of pending retractions were limited for each partition, and not for the node.

**Fix.** Both draw on [the one budget](../decisions/one-heap-budget.md). With no room to spare, `RunScratch` streams the copy into a mapped file, and a retraction is merged before it is read.

**Cost.** Such a file has no name, and holds its disk until a garbage collection. On a small heap a plan may wait for the rewriting after a small retraction.

**Tests.** `ShortOfRoomTest.partOfAMonthIsOnTheHeapOnlyIfItFits`, `ShortOfRoomTest.aRetractionWhoseViewDoesNotFitIsMerged`, and `lab/tests/known_issues/run K42 LE11`.
