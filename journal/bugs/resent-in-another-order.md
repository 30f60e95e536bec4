# Lost changes in another order passed for the lost history

> VO1

**Found by.** An independent tester of the operator's tools.

**How it showed.** After a loss, an erasure was sent again before its batch. Two plans had the same version and digest, with 20,100 and 20,130 drops. Later backups shared a run of the lost history, and could not be restored.

**Cause.** The digest is a sum over contents. It shows neither order nor ids, and removals do not commute with batches.

**Fix.** From format level 6, a removal adds a second receipt, whose content is a hash of the digest before it. Batches still commute, so sending lost ones again in any order ends a loss. A backup shares stored runs only if they have the very ids, contents and versions of the partition.

**Cost.** A receipt for each removal. Each backup reads the receipts of the runs that it shares. A lost removal from below level 6 that is sent again needs `accept-loss`.

**Tests.** `ResentChangesTest`; `BackupModelTest.norWithRemovalsThatAreOrdered`.
