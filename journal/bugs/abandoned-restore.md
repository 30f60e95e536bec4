# After an abandoned restore, half-restored partitions were complete

> K17, VG3, WO2, WO2b, WO4, WO8, WF3

**Found by.** A reader of the list of known limits.

**How it showed.** A complete plan had 10 of 20 drops, and a nightly plan that had been waiting was made at once.

**Cause.** One command both let the partitions take batches and gave up what they lacked.

**Fix.** It records a loss. The partitions take batches, and are `missing` until `accept-loss`.

A batch whose drops an unfinished `depot restore` had brought still counted twice if it was sent again. A drop does not name its batch, and only the operator knows whether those drops are the last copy.
So the command is refused until it is told to keep or to discard them. Discarding is a retraction: an erasure of everywhere would have the next purge withdraw every plan.
Restoring the batch ids first would instead acknowledge batches whose drops are absent. For the same reason, a partition that has all its drops and any of the ids cannot discard. For a while one with all the ids was kept instead; but it may lack the loads, by which a file in another order is known (WF3).

Five faults remained, which independent testers found:

- Drops that arrived between the check and the closing were kept unasked. They are now discarded, in the entry that closes the load; their backup is at hand, since its restore was running.
- A file whose batch ids had come back without its load left that load open for ever (VG3). The partition notes the gap, and then counts each restored batch once as it comes again. Counting them at the opening would have taken a file with other weights for saved, since only a batch's receipt has its hash.
- Kept drops without ids were passed over by a retraction, which exited with 0 (WO4), and could be taken by [an older erasure](erasure-scope-gaps.md). Both are refused.
- A discard wrote every drop once more, inside the log. That stopped the replicas of a restore that had run out of room (WO2), and with more room the merge still did not fit (WO2b). A check at the leader mended only the first. The entry now replaces the runs with one that has only their receipts.
- During an upgrade, a node of 0.2.0 could take the request, and made the partitions complete (WO8). Below level 6, the command and the route refuse.

**A batch that is sent again after `keep` counts twice, and no fix exists.** Take two backups with the same drops, where one has a batch of them under the id X and the other under Y. A restore that stops before the ids leaves the same state for both, and X must then be saved in one and not in the other.
Refusing every batch with a drop at a kept place would refuse returning customers for good. `discard` is the right answer whenever batches will be sent again.

Release 0.4.0 [installs a partition whole or not at all](../decisions/one-restore-protocol.md), so that state no longer arises, and `keep` is gone.

**Cost.** One more command for the operator, and an option. A log entry of format level 6. No restore is abandoned during an upgrade.

**Tests.** `RecordedCutsTest.anOpenRestoreIsMissingThoughTheCatalogWasNotToldAndCanBeAbandoned`; its tests from `dropsThatArriveAsTheirRestoreIsAbandonedCountOnceIfTheyAreSentAgain` on, of which `aBatchWhoseDropsWereKeptWithoutItsIdCountsOnce` is expected to fail; `ResentChangesTest`; `BackupRestoreIT`; `lab/tests/known_issues/run K17 WO8`.
