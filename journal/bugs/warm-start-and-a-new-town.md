# A new town ruined a warm plan under a cover or a capacity

> MJ1, MJ2

**Found by.** An independent tester of the main job.

**How it showed.** After one batch in a far place, the next plan's radius was up to 210 times that of a fresh plan.

**Cause.** The earlier sites were all kept, so the first radius was the distance to the new place. Annealing takes steps of that length, and shortens them only slowly.

**Fix.** `PartialCoverSearch.startFrom` serves both searches. If the radius has grown, the least useful sites make way until the start is near a greedy cover; failing that, it is the greedy cover. In the test, radii of 17 to 346 times a fresh plan's became 0.98 to 1.01 times.

**Cost.** A greedy cover or a few, only if the radius grew by a tenth. Most sites still move in such a plan.

**Tests.** `NewTownsTest`. `PartialCoverTest.givenSitesAtDropsStayOnTheirOwnDrops` now gives a sound start, since its poor one is rightly replaced; an independent checker saw it still fail without the rule that it tests.
