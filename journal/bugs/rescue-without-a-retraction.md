# A backup without the catalog left out the receipts of retractions

> no id

**Found by** an independent tester.

**How it showed.** Rows were saved twice, under two ids. The partition split, and one copy was retracted. After a rescue that met a silent leaf, and its restore, the repeated retraction took the other copy.

**Cause.** [An earlier fix](rescue-with-half-an-erasure.md) took every receipt from after a shard's seal for an erasure's. A retraction's is there too and never reaches the children, so they seemed to lack it.

**Fix.** `PartialErasures` passes over the retraction of every batch from before the seal. An erasure cannot be told by its scope instead: only those of partition 0 have one.

**Cost.** Such a rescue reads the parent's earlier receipts once more.

**Tests.** `PartialErasuresTest.aRetractionInASealedShardIsNoErasure`.
