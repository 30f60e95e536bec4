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

## Readers of a large plan (LI6)

**Found by.** A developer, who tried to bring about what was left of LI6.

**How it showed.** 32 clients asked a node with a heap of 256 MiB for the GeoJSON of a plan with 40,000 sites. It ended with an `OutOfMemoryError`.

**Cause.** Such replies shared 256 MiB, whatever the heap.

**Fix.** They share a quarter of the heap, up to that. The same node then answered those readers, and those of 100,000 sites, or gave them 429.

**Cost.** Below 1 GiB, fewer large replies are built at once.

**Still open.** One reply is always let in, and with 128 MiB the GeoJSON of 40,000 sites still ends the node. We tried to find a limit at which to refuse, but the estimate is the same for that plan's CSV, which the node does send.
Such files would have to be written as they are read. Replies are also outside the budget, so they add to a search that has taken all of it.

**Tests.** The lab's case `LI6a` holds, and `LI6b` is expected to fail.
