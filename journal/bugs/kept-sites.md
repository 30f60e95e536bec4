# A later plan kept a site on a removed drop

> ST3

ST3.

**How it showed.** A lone drop was erased while a plan was being searched. The plan, issued after the erasure, had a site at exactly that address. A purge exited 0, and left the plan on three disks and in the API.
A plan that started from an earlier one kept such a site too.

**Cause.** Across a removal the planner checked its certificate, and its sites only if they had to be drops. A purge cannot see that a site of a later plan once stood on a drop.

**Fix.** Across a removal, the planner gives up the sites that stood on a removed drop. The purge and the planner share one definition, `VacatedSites`. An earlier plan's figures say which of its sites were on drops.
For a search under way the earlier cut is asked; if that is gone, the planner starts again from the earlier plan, or from nothing.

**Cost.** Up to three more queries after a removal, and up to 2 s if the earlier cut is gone, which also costs that search its work. Such a site is not kept even under `--max-moved`, so replacing it may take a move.

**Test.** `RemovedDropsTest`.

**A bug of this fix.** If no new site was left, the planner started from one at any drop, even beside fixed depots that needed none. That counted as a move, so `--max-moved 0` was refused
though the fixed depots met the factor. It now does so only without fixed depots (`RemovedDropsTest.fixedDepotsNeedNoSiteInPlaceOfTheLastOne`).

**The same with sites at drops.** A site whose drop was removed went to the nearest other drop, which also counted as a move that nothing needed. If the limit forbids those moves, the planner now does without such sites
(`RemovedDropsTest.fixedDepotsNeedNoSiteAtAnotherDropInPlaceOfTheLastOne`).
