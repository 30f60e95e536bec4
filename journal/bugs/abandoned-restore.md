# After an abandoned restore, half-restored partitions were complete

> K17

**Found by.** A reader of the list of known limits.

**How it showed.** A complete plan had 10 of 20 drops, and a nightly plan that had been waiting was made at once.

**Cause.** One command both let the partitions take batches and gave up what they lacked.

**Fix.** It records a loss. The partitions take batches, and are `missing` until `accept-loss`.

A batch whose drops an unfinished `depot restore` had brought still counted twice if it was sent again. A drop does not name its batch, and only the operator knows whether those drops are the last copy.
So the command is refused until it is told to keep or to discard them. Discarding is a retraction: an erasure of everywhere would have the next purge withdraw every plan.
Restoring the batch ids first would instead acknowledge batches whose drops are absent. For the same reason, a partition that has all its drops and only some ids cannot discard.

**Cost.** One more command for the operator, and an option. A log entry of format level 6, which rewrites the partition while it takes no batches.

**Tests.** `RecordedCutsTest.anOpenRestoreIsMissingThoughTheCatalogWasNotToldAndCanBeAbandoned`; `ResentChangesTest`; `BackupRestoreIT`; `lab/tests/known_issues/run K17`.
