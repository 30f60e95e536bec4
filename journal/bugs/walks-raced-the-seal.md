# A test sent its batches before a split had ended

> `WalksIT` failed once in CI. The product was sound

**Found by** CI. An independent tester repeated it by pausing a node as the children were placed.

**How it showed.** The test waited three minutes for seven groups, and saw three healthy ones: 52,000 drops in shard 0, and 4,000 in each child.

**Cause.** It went on once the status listed the children, which were still opening. Their parent takes every batch until it is sealed, and took 16 of the next 20.
Each child got two batches, and it takes three to make one split. A stalled split would have shown children that were opening, or too large.

**Fix.** The test sends ten batches during the opening, waits for the seal, and sends ten more, of which the children get four and six. The first split must still begin by itself, and no assertion changed.
`ShardedBackupsIT` had the same wait. It could not fail by it, but might have tested nothing on children, and now waits for the seal too.

**Cost.** None.

**Test.** `WalksIT.aLoadIsClosedResumedAndRetractedWhileShardsSplitAndNodesFail`.
