# A restore ended an expiry that had stopped at its limit

> RM1

**Found by** reading the code.

**How it showed.** In a test, an expiry of at most 20 drops stops with 90 left in the leaves. After a restore from files, they were gone.

**Cause.** Files have shard 0's receipt, but not its unfinished walk, and the recovery takes that month to every shard. An older stored backup could gain the receipt alone in the same way.

**Fix.** The image of a sealed shard 0 has its latest expiry as unfinished, with a limit of 0. If the shards have nothing left, the recovery ends it; otherwise it waits for a request. That needs nothing new in the files. No receipt is appended to a stored backup while an expiry is unfinished.

**Cost.** The recovery of such a restore visits the shards in turn.

**Tests.** `ConditionalRemovalsTest.aRestoreFromFilesEndsNoExpiryThatHadMetItsLimit`.
