# One full planner kept every road map from being added

> VC1

**Found by.** An independent tester of the core.

**How it showed.** The first planner's disk was under its reserve, and another planner had room. Every `PUT /v1/roads/a` got 503, "the disk is too full for a road map", with no node named.

**Cause.** `MapPreparer` took a planner's failure for the cluster's answer, and always asked the planners in the same order.

**Fix.** It goes on to the next planner, and remembers who has failed for as long as that one is at work. If all fail, the reply names the first and its reason.

**Cost.** A failure that every planner meets, such as too few machines with room, is reported only after each has tried.

**Tests.** `FullKeepersTest.aPlannerThatFailsIsPassedOverUntilTheNextHasEnded` and `ifAllFailOneIsNamedAndAllAreAskedTheNextTime`.
