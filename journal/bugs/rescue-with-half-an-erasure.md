# A backup without the catalog could have half of an acknowledged erasure, and its id

> no id

**Found by** reading the code.

**How it showed.** In a test, a cut has a leaf from before an erasure that shard 0 has finished, as when the leaf's leader has just died. Restored, shard 0 would answer the erasure's repeat alone, and the leaf would keep its drops.

**Cause.** A rescue left out only the receipt of an erasure that shard 0 called unfinished.

**Fix.** `PartialErasures` compares each shard that cannot be confirmed with its parent's receipts from after the seal. The backup leaves out of shard 0 those that it lacks, so the erasure can be sent again under its id.
Such a backup still has those drops, as it may lack any late change, and says so with exit 1. To refuse it would leave no rescue at all. Always leaving out the latest erasure would let its repeat take later drops from younger shards.

**Cost.** A rescue that meets a silent shard pins every shard once more, and reads the receipts of that one and its parent.

**Tests.** `PartialErasuresTest`, `BackupCommandTest.aRescueLeavesOutTheReceiptOfAnUnfinishedErasure`.
