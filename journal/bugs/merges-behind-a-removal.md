# A removal that waited for disk space stopped all merges

Suspected in the review of the tree.

**How it showed.** With room for small merges but not for the rewrite that a removal needs, every flush added a run. At 200 runs a partition refuses all batches.

**Cause.** While a removal was pending, `CompactionPolicy` considered no other merge.

**Fix.** It then merges the runs after the newest pending removal.

**Cost.** Once there is room, the removal may wait for one such merge to end.

**Test.** `StoreLimitsTest.runsAreMergedWhileARemovalWaitsForRoom`.
