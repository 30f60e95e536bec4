# Open: the ids of a withdrawn plan's sites are used again (TL2)

Suspected by a tester of the core, and then shown on three processes.

**How it showed.** Plan 1 had the sites 0 and 1, and plan 2 the sites 2 and 3. A purge withdrew plan 2, whose site 3 stood on an erased address in Montana. Plan 3 gave the id 3 to a site in Alaska.

**Cause.** Only a plan's body has its [`nextSiteId`](id-of-a-closed-site.md). Once the plan is deleted, the next starts from the one before, or from none.

**Why it is open.** No fix was built. The number must outlive the body, so the catalog would have to keep it for each question. That changes how its entries are applied, and needs a new format level.
Two ways without one were weighed on paper. To skip a range of ids after any gap in the plans' ids would do so whenever an unnamed plan expires, and nothing bounds the range. To keep a withdrawn body is what a purge must not do.

**Test.** `PlanArchiveTest.theIdsOfADeletedPlansSitesAreNotGivenToOthers`, expected to fail.
