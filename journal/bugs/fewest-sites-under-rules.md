# The fewest sites were refused, or assigned too far, under a capacity or a cover

> AN6, AN7, AN8

**Found by.** An independent tester of answers.

**How it showed.** An assignment had 97 km where its sites allowed 63. A locker among the candidates got a reachable radius refused. So did two drops exactly the radius apart.

**Cause.** Sites were assigned at the radius that was asked for. The nearest candidate was opened, whatever its capacity. A drop was within the chord, and beyond the rounded radius.

**Fix.** Up to 250 sites get their shortest assignment. A candidate in reach with more room is preferred. A cover that stalls tries a slightly shorter radius.

**Cost.** One more assignment, for up to 250 sites. Larger plans still keep only the radius that was asked for.

**Tests.** `CapacityTest.theFewestSitesGetAboutTheirShortestAssignment` and `aLargeCandidateInReachIsPreferredToASmallOneNearby`; `PartialCoverTest.dropsThatAreExactlyTheRadiusApartAreCovered`.
