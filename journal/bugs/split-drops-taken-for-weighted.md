# A plan that split a drop could not be assigned

> VL3, VH5

**Found by.** An independent tester of files, `assign`, `compare` and `verify`.

**How it showed.** With `--capacity 50.25` and no weights, `assign` and `compare` asked for a column of weights. Release 0.2.0 did not.

**Cause.** The guard against rows without the plan's weights took any stated weight for a sign of weighted drops. A capacity states weights when it shares a drop.

**Fix.** Under a capacity the drops count as unweighted if no column was noted, they weigh as much as they number, and each wholly served box has a whole weight. Our first version took off the drops outside the scope twice, as a tester of it found (VH5).

**Cost.** A cluster's weights that meet all three pass for none.

**Tests.** `PlanRowsTest.dropsThatACapacitySplitsAreNotTakenForWeighted`, `PlanRowsTest.weightsThatAddUpToTheNumberOfDropsAreStillRequired`.
