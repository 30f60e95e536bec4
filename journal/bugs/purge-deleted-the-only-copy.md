# A purge deleted the only copy of acknowledged batches

> LD7

**Found by** an independent tester.

**How it showed.** Backup 1, of 5,000 drops, was restored with `--take-over`; backup 2 had 10,000. `depot purge` exited with 0, and deleted backup 2.

**Cause.** A purge was a backup that keeps one. It did not examine the others, as a removal does before it replaces a partition.

**Fix.** It first checks that the new backup has every change of each other. If one has more, or cannot be examined, it deletes nothing and exits with 1. `--accept-risk` gives that backup up. Such a backup still expires in its turn.

**Cost.** After a loss, a purge needs the batches to be sent again, or that option.

**Tests.** `StoredBackupsTest.aPurgeKeepsTheOnlyCopyOfABatchUntilThatIsSentAgain`, and the two after it.
