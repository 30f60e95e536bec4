# Kept summaries outlived their drops

> A bitmap's page could keep removed drops, and a planner could keep lost ones past a purge

**A page's edge.** A data node's kept bitmap took its list of pages from one drop in each cell of a net. Below zero a net's cell includes its upper edge, and a page its lower one. So a page whose only drops lay
exactly on its edge, as at longitude -97, could be left out. That was thought harmless, since a bitmap with fewer cells is still true. But the repair after a removal asks the same query in which pages the partition had drops, and keeps the others.
A planner could so keep cells of removed drops, and a solid disc could rest on them. We found it by reading, and saw no false plan.

The list now has every page that meets a cell of the net. Test: `PartitionSummaryTest.aBitmapHasThePagesWhoseOnlyDropsAreOnTheirEdges`, which got one page of four.

**A loss.** A purge chose a planner's summaries by their versions alone. One of a lost history may have a version above the purge's, or one that was made again, so it stayed in memory, unused.

Each purge now pins one cut, and keeps only the summaries from which that descends. If the partitions do not answer, it keeps none. Forgetting everything would have been simpler, but would make the plan after every purge cold.
A pin at each step of the purge would have displaced those of recent plans. Test: `BackgroundPlannerTest.summariesOfLostBatchesAreForgottenThoughTheirVersionIsMadeAgain`.
