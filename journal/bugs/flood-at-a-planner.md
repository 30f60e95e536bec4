# A flood of batches got plans refused

> KL25

KL25, in part.

**Seen.** Three nodes and their clients shared three cores. With 700 connections of small batches at each node, 2 of 6 plans were refused. With 100 of 50,000 drops each, 2 of 4 were.

**Cause.** A node took up to 384 batches whatever time it had for them. Virtual threads run in order of arrival, so each of a plan's many calls waited behind them all, at both ends.

**Fix.** `BatchAllowance` measures how late a virtual thread wakes. While that is over 25 ms, it halves the bytes of batches that the node works on, down to 256 KiB; otherwise they grow again.
The others wait, which takes no processor time, and get 429 after 1.5 s. Each partition may always have one small batch under way. Letting it have one of any size was tried, and plans were refused again.

Under the same floods, all 26 plans then came in time on nodes that had run under load for half a minute.

**What is left.** In a flood that began seconds after the nodes had started, 2 of 3 plans were still refused. Cold code is too slow there, and nothing was held back until the measuring thread, which waits behind the flood, had woken.
A measurement that is overdue now counts as a lag; that flood has not been run again. Whatever arrives in the first 75 ms is still admitted, as a test that is expected to fail shows.
An allowance that began small would hold up every honest burst.

**Cost.** Only on a node that is short of processor time. On those three cores a backfill took about a sixth longer, and about half as many large batches were saved in the flood. Batches for a partition that has just got stuck can delay others by a second.

**The first version shut healthy partitions out.** Under lag, one large batch that waited for its replicas filled the allowance, and so did one small batch in each of 16 partitions. No large batch was then admitted at all.
Now a batch that has been under way for a second counts only against its own partition, and the node may always have one large batch under way.

**Test.** `BatchAllowanceTest`.
