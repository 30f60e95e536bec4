# A partial plan kept a site on an erased drop

> TK1

TK1. Found by a tester of the core.

**How it showed.** A plan had a site on a lone address. The address was erased, and two replicas of its partition were killed. A partial plan then started from the first one, and kept that site.
A purge exited 0, withdrew only the first plan, and left the address in the second. The same happened if the erasure came after the partial plan, or the partition was lost during its search.

**Cause.** The planner [gave up sites on removed drops](kept-sites.md), but on purpose not those on the drops of a missing partition. A purge cannot tell from a partial plan that a site stands on a drop that the plan does not cover.

**Fix.** For its sites, the planner treats a missing partition like a removal of all its drops. An earlier plan's figures say which sites stood on drops, and those that have none under them in this cut go.
If a partition is lost during a search, only it could say that of the search's sites. So the planner keeps the certificate, and chooses the sites again, from the earlier plan or from nothing.

**Cost.** A partial plan may close or move a site that stood on a missing drop, even under `--max-moved`, and is refused if that takes more moves than are allowed. A partition that is lost during a search costs a partial plan
the sites of that search, so its radius is worse, within the guaranteed factor. That was not measured. Complete plans, and those with sites at drops or candidates, do not change. Partial plans that are archived already stay as they are, like [those of ST3](store-still-open.md).

**An attempt that failed.** Giving up the whole draft left a weak bound, which `SolidDiscPlansTest` showed.

**A flaw in the fix.** A tester of it found that such a plan was now often refused as overdue. Of the ten seconds of grace, the waits for the partition take over seven, and a new bound took two.
The new sites then needed up to a second of repair. Of seven questions, asked three or four at a time on four cores, five got a 503; before the fix, none of four did. After such a loss the bound now gets one second, wherever sites may stand, and so may be weaker.
All eight such questions were then answered. Even so, only about a second of the grace is spare, and a busy planner can still miss it.
Its test is `SolidDiscPlansTest.aPartitionLostBeforeTheFinalCutLeavesAPlanWithinTheGrace`.

**Test.** `RemovedDropsTest.aPartialPlanKeepsNoSiteOnADropOfAMissingPartition`.
