# A plan that split a drop could not be assigned

> VL3, VH5, VL3b

**Found by.** An independent tester of files, `assign`, `compare` and `verify`.

**How it showed.** With `--capacity 50.25` and no weights, `assign` and `compare` asked for a column of weights. Release 0.2.0 did not.

**Cause.** The guard against rows without the plan's weights took any stated weight for a sign of weighted drops. A capacity states weights when it shares a drop.

**Fix.** Under a capacity the drops count as unweighted if no column was noted, they weigh as much as they number, and each wholly served box has a whole weight. Our first version took off the drops outside the scope twice, as a tester of it found (VH5).

A cluster's weights can meet all three, as 0.5 and 1.5 at one place do, and then passed for none (VL3b). Such rows are now refused if one of their columns, with a value below 1, adds up to the plan's weight.

That is only a mitigation: rows that lack the column, or are not the plan's own, still pass. So do weights that add up to the number of drops at every site, for which a plan states none.
No fix is possible within the stored form of a plan. Drops of 0.5 and 1.5 at one place give the same figures and assignment as two of 1, so the command has the same input in both cases. To refuse both was VL3.

**Cost.** For a cluster's plan that splits drops, one more reading of the files for each column with a value below 1. If such a column adds up by chance, the rows must be given without it.

**Tests.** In `PlanRowsTest`: `dropsThatACapacitySplitsAreNotTakenForWeighted`, `weightsThatAddUpToTheNumberOfDropsAreStillRequired`, `soAreThoseOfAClusterThatLookLikeNone`. `suchWeightsAreRequiredOfRowsThatLackThemToo` shows what is left.
