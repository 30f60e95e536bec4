# A restored partition was behind the restored plans, and no loss was recorded

> OT4, elsewhere

**Found by** an independent tester, by reading.

**How it showed.** A removal puts the present image of a partition into every backup. After an older backup had been taken over, that image had a lower version than the newer backup's plans. Its restore ended with no loss, and versions fell from plan to plan.

**Cause.** A restored plan leaves no mark, and only an abandonment looked at the plans.

**Fix.** Before a partition's restore ends, the plans' versions that it does not reach are recorded as lost. Digests are not compared: a loss that the old cluster had accepted would be reported again by every restore. So another history that is no shorter still passes.

**Cost.** A restore reads its newest plans once more.

**Test.** `RecordedCutsTest.aRestoredPartitionThatIsBehindARestoredPlanHasLostChanges`.
