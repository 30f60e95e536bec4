# The library trusted an earlier plan of other drops

> PL1

PL1.

**How it showed.** After some drops were taken out, `solve(question, earlier)` stated a lower bound above a radius that it could reach, or put sites where there were no drops.

**Cause.** In one process every partition is at version 1, so any drops seemed to descend from any others.

**Fix.** `LocalPlanner` hands on only the earlier plan's sites and ids, as a cluster does after a removal.

**Cost.** A warm plan of the library proves its bound afresh.

**Test.** `EarlierPlanTest`.
