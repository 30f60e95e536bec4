# A take-over misjudged an earlier restore

> VO7, VO9, WO5

**Found by.** An independent tester of the operator's tools.

**How it showed.** After a rehearsal, a take-over said that it had restored 70 drops, and the cluster had 40. A restore by 0.2.0 could not be taken over after the upgrade.

**Cause.** One partition with the restore's load stood for all, though the backup had since gained another. The id of that load has changed since 0.2.0.

**Fix.** A restore that has ended must have its load in every partition. The old id counts if its load is open, or is the only restore beyond those that the backup holds.

**Cost.** None.

**Tests.** `lab/tests/known_issues/run VO7 VO9 WO5`.
