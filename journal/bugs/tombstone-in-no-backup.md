# No backup kept a retraction that had come before its batch

> LD11b, TF4

**Found by** an independent tester.

**How it showed.** The retraction got 404, and the batch 409. After a restore, from files or from an older stored backup, the batch got 200.

**Cause.** Its [tombstone](batch-after-its-retraction.md) was a receipt of no drops. Backups take those for fillers, and it did not count as a removal.

**Fix.** A `Tombstone` has a fixed content, and a nominal count that no batch can have. It raises `lastRemoval`, so it reaches the stored backups as an erasure that took nothing does: the older ones gain only its receipt.
The first tombstones of level 8 replay as they did. They are recognised as masked receipts of no drops, and are listed in new backups too. A retraction now passes over either kind, which deletes its second guess at a conflict, and a purge no longer turns its repeat into a 409.

**Cost.** A retraction that gets 404 starts a job in the backup store, as any other does.

**Tests.** `ConditionalRemovalsTest.aBackupInFilesKeepsARetractionThatFoundNothing`, `ResentChangesTest.everyBackupGetsARetractionThatFoundNothing`; `lab/tests/known_issues/run LD11b`.
