# More sites moved than were allowed

> PL8

PL8.

**How it showed.** With drops that differ in their last bit, `moved` exceeded `--max-moved`.

**Cause.** The limit compared rounded vectors, and the plan true distances.

**Fix.** Both use `NearestNeighbourIndex`.

**Cost.** None.

**Test.** `DistinctSitesTest.theCountOfMovedSitesKeepsTheLimitAtAnyScale`.
