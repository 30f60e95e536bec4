# A small plan's assignment was longer than its sites needed

> VL7

**Found by.** An independent tester of the clients.

**How it showed.** With `--seconds 0` under a capacity, 19 of 208 small plans had a radius above a score of their own sites, by up to 43%.

**Cause.** The best assignment could come from a bisection, or from a flow that opened sites after its chord had grown.

**Fix.** The search ends with a flow from 0 to its best sites, if it has under 2,048 cells, or has at most ten sites and was cut short. The search for the fewest sites shares that step.

**Cost.** One more flow, within the search's overtime.

**Tests.** `SearchesUnderARuleTest.aSmallPlanHasTheShortestAssignmentToItsSites`.
