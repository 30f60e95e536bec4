# Some questions took time in k²

> PL2, PL3

PL2, PL3.

**How it showed.** With 100,000 sites at drops on a map, or from given sites or candidates, a healthy cluster refused the question at its deadline.

**Cause.** An audit measured a drop within a metre of its site against all the sites. And `FarthestFirst` skips boxes only in Z-order, but was given sites in the order of their picks.

**Fix.** The audit asks a k-d tree. `FarthestFirst` sorts over 2,048 points, and keeps its first pick.
The tree is asked through `AuditRequest.siteOf`, as by `depot assign`. At first it was not, and a drop within a metre of two equally near sites counted for either, so that `assign` disagreed
with `sites.csv` (`AuditTest.aDropThatTiesCountsForTheSameSiteHoweverItIsFound`).
Breaking ties also measured each drop against all the depots at one place, so a score of 100,000 such depots took minutes (`CoincidentPointsTest`). At most 256 ties are now compared.

**Cost.** None.

**Test.** `DropsAtSitesTest` and `FarthestFirstTest.theWorkForEachPickDoesNotGrowWithPointsThatAreOutOfOrder` count the work.
