# Versions fell along the plans' ids after an abandoned restore

> OT4

**Found by** an independent tester.

**How it showed.** A restore brought back a plan with partition 1 at version 30, and stopped. After `abandon-restore` and `accept-loss` a new batch got version 2, and so seemed to be in that plan.

**Cause.** A restored plan leaves no mark; only the end of a partition's restore does. So the acceptance had nothing to skip past.

**Fix.** The abandonment records the restored plans' versions of the unfinished partitions, with its mark of the loss. No entry changes. Marks at the time of each plan's restore would have shown a loss while the restore still ran.

**Cost.** An abandonment reads the newest plans, and is refused while their holders are silent.

**Test.** `RecordedCutsTest.noVersionOfARestoredPlanIsUsedAgainAfterAnAbandonment`.
