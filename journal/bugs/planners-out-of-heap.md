# Road maps, or one large question, ended planners

> LI2, LI5, LI6, RO1

**Found by.** Independent testers of limits and of roads.

**How it showed.** Planners ended with an `OutOfMemoryError`: at the 14th version of a map, at the first question on a map that they had accepted, with 600,000 candidates by road, and with 100,000 sites.

**Cause.** Maps could take the whole heap, slots three quarters and snapping a quarter. Nothing counted sites or candidates, and `DriveTimes` held the search space of every candidate at once.

**Fix.** [One budget](../decisions/one-heap-budget.md), in which idle maps go first, and a watchdog for searches that outgrow their estimates. Candidates are swept 8,192 at a time.

On crowded cores, a later sweep at 256 MiB still ended the planner twice. The searches used up the freed reserve before the watchdog's thread ran, and a stopped plan's untimed steps went on.
Now a plan's own threads look at the reserve whenever they look at their deadline, and those steps end too. No node ended in the next sweep, nor in one at 1 GiB before the fix.
It is still no proof: replies and logs keep limits of their own, and one array larger than the reserve could end a planner.

**Cost.** See that entry. Each further 8,192 sites or candidates cost one more sweep of the map.

**Tests.** `BudgetedJobsTest`, `LoadedMapsTest.idleMapsLeaveRoomForPlans`, `DriveTimesTest`, and `lab/tests/known_issues/heap_sweep.py` and `lab/tests/known_issues/run LI5 LI6` on processes.
