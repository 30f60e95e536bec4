# One far drop made a plan fetch nearly all the drops

> LR1

LR1.

**How it showed.** `lab/run faults --one --seed 31007` (six nodes on eight cores, four dimensions) had no complete plan 60 s after a round's faults.
The suite asks three questions a second, most with no search and with k near 900 by then, and saves two drops a second in new, far places.

**Cause.** The cores were saturated, with or without faults. A plan with no search starts from a cached net, which lacks the newest far drops, so its audit fails and it is repaired.
Every repair began with a greedy packing, on a net of 512 cells for each site: here, most of the drops. A packing raises the bound by half at most, and the radius was some twenty times the bound, so it never helped.
Nets took 32% of the nodes' samples in a profile, packings 15% and audits 13%.

The overload fed itself. A slow plan is overtaken and pins again, and its new cut has another far drop, which needs another repair.

The fault is older than 80a66a99. Since then reading has become dearer, by [the check of each segment's order](segment-out-of-order.md), which took 9% of the samples. That check stays.

**Fix.** `DraftPlan.repaired` tries the packing only once the radius is near enough for it to end the repair.

Runs of the suite's traffic for 75 s without faults, on 700,000 drops and 700 far ones. As in that trial, the nodes had only the JVM's first compiler; a profiler ran for a third of the time.

| | Plans | Refused |
|---|---|---|
| 80a66a99 | 138 | 17 |
| Before the fix | 93 | 49 |
| With it, twice | 195 and 194 | 3 and 6 |

The same seed, run once with the fix, had no violation. Its recoveries took 10.4 s at the median and 28.7 s at worst, where they had taken 19.6 and 63.4 s.

**What is left.** The suite's questions grow with a trial's length, and late in that one they still kept the cores busy, and some were refused. Nets are still the largest cost. A slower machine could fail it again.

**Cost.** A plan that is repaired without the packing may prove a weaker bound, though always within the guaranteed factor. With 900 sites for 300,000 courier drops and one far drop, the radius was the same and the factor 1.87, where it had been 1.62.

**Test.** `NewPlacesTest.aFarDropCostsAPlanWithNoSearchNoNewNet` counts the queries for nets: five before, and now one, for the new cells alone.

**Under a limit on moves** the packing still comes first. Without it a repair could meet the factor by moving too many sites, and leave a bound too weak for those that had to stay: the question was refused.
That befell 17 of 400 squares of 3,000 drops with 50 sites at drops, three far drops and three moves. `MoveLimitTest.farDropsDoNotCostTheBoundThatLetsTheOtherSitesStay` has one of them.
So a far drop still costs such a plan the finer net.

**A review of both changes found nothing.** Either way, the radius comes from a tally after the repair, and the rows from the final cut. 26,000 random cases with far drops, removals, lost partitions and limits on moves held.
So did 1,088 verified plans of 20,000 to 100,000 drops, of which 39 packed only after a first round of repair.
