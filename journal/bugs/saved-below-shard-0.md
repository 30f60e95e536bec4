# A batch below shard 0 lost its answer outside a later area

> SH2, CN8, CN11

**Found by** an independent tester.

**How it showed.** Once the nodes had an allowed area that excluded it, a saved batch was told that nothing of it was saved. It kept its answer if the partition had not split.

**Cause.** A refused body is [tried again if its id has a receipt](saved-batch-outside-a-later-area.md), and only shard 0 was asked. We had reasoned that only earlier releases read a body otherwise, and forgot the settings.

**Fix.** The id is sought along its path. A conflict no longer looks for the receipt, which it proves: that had cost each 409 of a stream two pins of shard 0.

**Test.** `CountsOnceIT.aSavedBatchKeepsItsAnswerOutsideALaterArea`.
