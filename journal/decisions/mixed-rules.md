# Mixes of rules

> One search on a table of trips follows every engine, and is the whole search by road under a cover or a capacity

**Problem.** Of the ten pairs among a cover, a capacity, shorter trips, roads and a limit on moves, two worked. `--radius` took no start, and opened 40 new plots of 72 each night.
Among candidates on a grid it took up to 44% too many sites. Each pair that worked was its own code.

**Options.**

| Option | Why not, or why |
|---|---|
| Give the trip search and the repair of moves each rule's audit | They reason by the nearest site in a straight line. Roads and capacities would each need copies |
| Teach each engine's annealer about moves and trips | Five engines times two wishes, and nothing for roads under a cover |
| **Reduce every rule to a table of lengths between places and clients** | Taken. The measure is only in the table's lengths, a cover is an allowance, a capacity is a flow, and a limit on moves marks some columns |

**How it works.** An engine that is `Swappable` makes tables and audits sites. `SiteSwaps` decides what is wanted, `SwapRounds` makes a new table around the best sites in each round, and `SwapAnnealer` searches it.
Nothing that a table says is published: the engine's own audit decides. Trips and moves only narrow the choice, so the engine's certificate stands.
The plain plan of k sites keeps its own trips and moves, which shift sites continuously among billions of drops.

A table is exact while there are few places. Otherwise:

- *With a share to leave out,* errors average out. The table is gauged by the last audited sites, and refined after an audit that it misled.
- *With nothing to leave out,* one hole among hundreds of sites fails the audit. A column must then reach all of a cell, and a cell that only several sites cover together is pinned to those.
- *Under a capacity,* the cells are those of the engine's own assignment. With 30 fresh cells for each site, no round at k = 500 found anything: a whole cell needed more than the 10% of slack.

**By road,** a cover needs each drop's time, so nodes summarise by stop *and leg*. Counting a stop's drops at their longest leg was rejected: the radius would not be the least, and the bound would be false.
A certificate's box is a run of drops in that order. It stands for every stop of the run, with or without drops, so that arrivals cannot break it. The formats are unchanged.
The bound is a linear programme whose columns are groups of stops, which reach what any member does. So it needs no pricing step, and is true at every stage.
Trips come from plain Dijkstra: a table wants every stop of a ball, where a hierarchy saves little.

**A steady radius.** A move counts as a tenth of a site, against the free search of the same night. Sites that may stand anywhere are first shifted onto the new drops by projection (`SiteNudging`).

**Measurements.** Single runs of the library, on four cores of a crowded machine. The roads are Prince Edward Island's, with 77,804 buildings and 518 plots.

| By road | Time | Result |
|---|---|---|
| k = 40, 99% | 10 s; 3 s | 826 s and a factor of 1.05; 1.5 |
| 20 minutes, 99% | | 18 sites, and at least 17 |
| The same among the plots | | 21, which is optimal |
| With a capacity of 4,000 too | | 26, and at least 24 |
| k = 40, `1.5x` | 10 s; 2 s | 1,100 s and 1.22; 2 to 3, and up to 1.6 s late |
| Trips, with 5% of slack | | The mean falls from 526 s to 387 |

| Two million of the courier's drops | Result |
|---|---|
| k = 500, 99%, trips with 5% | The mean falls from 32.8 km to 28.1 |
| 100 km, trips with 5% more sites | From about 56 km to 41 |
| k = 50, `2x`, trips with 10% | The assignment's falls from 168 km to 148 |
| 100 km nightly, with a tenth more drops each night | 2 to 14 moves among 300 sites, which grow from 292 to 311 in eight nights. At 99%, one move or none |

**Not measured:** a country by road under a cover or a capacity. Each column of a table costs a Dijkstra search of its ball, so that is where it will be slow.

**The busiest day** is counted by the report's second pass, and is no field of the plan. A query would have to open every leaf and its days on the final cut, which has five seconds, and return sites times days from each partition.
The report already dealt each box to its sites, by road too, so days are one more sum in it, and there is no new claim to verify. The price is that a cluster exports its drops for it, and so does it only when asked.

**Wrong guesses.**

- *That the warm search for k sites would close last night's holes.* It has no target. It took 110 km to 100.8 and stalled, for a radius of 100, and 12 to 21 sites were then added. Allowing it moves, or adding sites where it stalled, changed nothing. Projection adds 0 to 7.
- *That stops which are near on the Hilbert curve are near by road.* One zone across a bay kept a capacity's search at 1,510 s for five seconds. Zones now also end where trips jump, and wide ones are split: 1,100 s.
- *That short rounds are cheap.* At k = 500 a table and its flows took most of each. A round now lasts at least four times its table.

