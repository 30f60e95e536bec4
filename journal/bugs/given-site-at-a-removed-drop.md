# A given site at a removed drop got a question refused

Found by a randomized test of the planner.

**How it showed.** With sites at drops, three fixed depots, one site to start from and `maxMoved` 0, that site's drop was removed during the search. The answer was 422, though the fixed depots alone were optimal.

**Cause.** The site went to the nearest drop that was left, which is a move. Only the sites of an earlier plan were left out instead, and only if they counted as moved at the greatest radius that the guarantee allows.

**Fix.** Given sites that cannot stay are left out too, if the limit forbids moving them and they would shorten the radius by 2% at most. Otherwise the answer is still 422: to close a depot that is needed is no way round the limit.
Moves are judged by the radius that the sites have.

The 2% are measured after the moves that are allowed. At first they were measured before, when a new city far from every site hid any loss: with `maxMoved` 1, two depots closed at a cost of 37%.

**Cost.** None.

**Tests.** `RemovedDropsTest.aGivenSiteAtARemovedDropIsLeftOutIfNoOtherIsNeeded`, `aMoveIsJudgedByTheRadiusThatTheSitesHave` and `aGivenSiteThatWouldGainOnePerCentIsLeftOutToo`; `aGivenSiteThatIsNeededIsNotClosedToKeepTheLimit` and `givenSitesThatAreNeededAreNotClosedBecauseANewCityIsFartherStill` guard the other side.
