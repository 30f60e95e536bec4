# A stream that was read again after a loss counted rows twice

> LD3, N12, N13, TL1; N12b is open

**Found by** independent testers.

**How it showed.** A loss [beyond the fault model](../../docs/guarantees.md#outside-the-model) took a batch from the middle or the head of a range, and left later ones: they were in a child shard, or their sender had run on.
The loss was accepted, and the range read again. Its 400 rows then counted as 600 or 700.

**Cause.** A batch's id was its place in the range's chain. A new sender took the first free id for the end of the chain, and saved all its rows under it.

**Fix.** [A receipt's id has its offsets](../decisions/stream-offsets.md), and every shard on the path refuses an overlap. So a new sender fills just the gap, and the old one may run on.
Accepting a lost seal now looks for overlapping offsets in parent and child, where it looked for equal ids.

**A first fix was never released.** Each batch named the one that it followed, and a node looked for that receipt first. That left the gap at a lost seal, and a window between the look and the commit.
It also passed once another sender had saved other rows under the earlier id (TL1).

**Cost.** See the decision.

**Open (N12b).** Batches that were saved without offsets, by release 0.4 or below format level 8, still have this bug. A range that has lost its head looks like a new one, unless all its 499 later ids are tried.

| Option | Why not |
|---|---|
| Try them before each new range | An id takes 8,192 hashes on average, so a range takes four million, and 499 requests |
| Only after such a loss | Nothing records how far a stream had come, so that would be for ever |
| Refuse streams in that partition from then on | None of the lost rows could be sent again, to keep a few hundred from counting twice |

**Tests.** `StreamsIT.eachRowCountsOnceWhenItIsReadAgainThoughASenderWentOnPastALostBatch`, which also shows N12b; `StreamSenderTest.aLostBatchIsSavedAgainAndNoOther`;
`ShardedCutsTest.aSpanIsRefusedByWhicheverShardOverlapsItAndALostOneCanBeSavedAgain` and `norAreOffsetsThatWereSavedTwiceInOtherPortions`.
