# Nothing limited the replies that a node awaited

Suspected in the review of the tree.

**How it showed.** By arithmetic: eight slices of a net, from 16 children each, take up to a gigabyte in four dimensions, for each plan. In a test, a node called all its children for every query.

**Cause.** The fan-in limited one operation, and nothing limited their sum.

**Fix.** A call to a child reserves the largest size of its reply from a quarter of the heap (`ReplyMemory`), and otherwise waits. An operation with no call under way may make one all the same.

**Cost.** On a small heap with many children, large results are fetched in several waves.

**A bug of this fix.** While one plan's nets held the memory, every other query of that node asked one child at a time, even a final audit with a reply of a few kilobytes and 4.5 s to end in.
Replies of up to a megabyte no longer wait (`AggregationTreeTest.aSmallQueryAsksAllItsChildrenAtOnceWhileLargeOnesHoldTheMemory`).

**Many operations.** A plan has eight or more operations at once, and an inner node serves those of every planner, so the replies beyond the quarter still grew with the plans. Now only four operations
at a time may go beyond it, in each *lane*, and the others queue. A lane is one depth in the tree, one priority, and bulk or not. An operation waits only for those at its own depth, and they only for deeper ones, so nodes that call each other cannot deadlock.
The cost is that on a full heap, one what-if's nets may wait for another's. An operation keeps its turn while it waits out a silent node: with no memory to spare and five bad nodes of sixty, 24 queries at once took 7 to 23 s, against 2 to 10 s without turns. All were complete. What an operation has merged so far is still not counted.

**Tests.** `AggregationTreeTest.aNodeAwaitsNoMoreRepliesThanItHasMemoryForAndOneForEachQuery`, `AggregationTreeTest.aDeepTreeWithNoMemoryToSpareStillAnswersAroundDeadAndStuckNodes`,
`AggregationTreeTest.theRepliesThatANodeAwaitsDoNotGrowWithItsQueries`, `AggregationTreeTest.nodesWithNoMemoryToSpareDoNotWaitForEachOther`.
