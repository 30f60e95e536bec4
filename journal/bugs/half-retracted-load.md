# A half-retracted load could not be closed, and a restore forgot it

> ST8, PC4

ST8, PC4.

**How it showed.** `depot loads --close` exited 0 and changed nothing. A load of which only unsaved batches had been retracted came back from a backup as `complete`, and took batches again.

**Cause.** `LoadTable` had no state for a retraction that ends early. Its restore believed only the receipts, and retracting an unsaved batch leaves none.

**Fix.** From format level 3, closing gives such a load a state of its own, and a restore believes the backup's list. The loads of a partition that never had a drop are restored too.

**Cost.** One more state in checkpoints and replies, and `"closed": true` in a load's JSON. Below level 3 the close is refused.

**Test.** `RemovalsIT.aRetractionWhoseFileIsGoneIsClosedAsItStands`, `RestoresInStoreTest.aLoadWhoseRetractionBeganWithAnUnsavedBatchStaysRetracted`.
