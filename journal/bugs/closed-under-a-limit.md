# A limit on moves did not keep depots open

Suspected in the review of the planner.

**How it showed.** From 40 depots, with 25 distinct drops and `--max-moved 30`, the plan had 25 new sites and none of the 40. A randomized test found 13 such plans in 2,895 cases.

**Cause.** The limit counts the sites that end far from every starting site. A plan that needed fewer than k sites dropped the others, which counted as nothing.

**Fix.** If more starting sites are gone than may move, `MoveLimit` puts them back, as far as k has room. They stay even if they serve no drop, like any depot that exists.

**Cost.** One more audit in that case.

**Test.** `DistinctSitesTest.aLimitOnMovesClosesNoDepotThoughFewerWouldDo`.
