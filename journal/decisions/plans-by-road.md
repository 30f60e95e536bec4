# Plans by drive time

On four real maps, the worst drive of a straight-line plan was 1.2 to 4 times that of a plan made on the roads. A plan by road needs an exact radius and a proof like any other,
for up to 24 million vertices and k = 2,000.

## The choices

- **The summary is the demand and the longest leg at each stop** (`StopDemand`). Sums and maxima merge without error, so the planner asks a cut one query, and every audit is local.
  It also keeps the drop with that leg, at 20 of its 44 bytes a stop. A certificate's rows are then drops, and `certificate.csv`, its reader and the rule for purges stay as they are.
  The other option, rows of vertex and leg, needed a second format.
- **A contraction hierarchy with a core of 1%** is stored in the map. The tiles that are swept are not: they are cut for each question, around its own clients or candidates, and sized by its k.
  That takes 0.3 s for 3.1 million vertices on three cores.
- **The bound** is a packing programme with generated rows and columns, solved by PDHG. Dividing each row by its heaviest ball makes every exact round a certificate.
- **The sites** come from weighted swaps in regions of 36 sites. The incidence matrix is rebuilt in every pass from cached search spaces. That costs about 15% of the time, and saves all code for updating it.
- **The guarantee stays 2+ε,** proved and not promised: a question that cannot prove it is refused.
- **A site is named by its coordinates.** So two stops never share a place, and a plan needs no vertex numbers.
- **GraphHopper** reads OpenStreetMap, in a module of its own. Its PBF classes are under the LGPL. It takes a file that ends inside a block's length for a whole one, so `PbfFraming` checks that first.

## What each step gained

On a strip of the lab's invented map, with 3.1 million vertices, a drop at every stop and k = 220, for 10 s on three cores of a busy machine. Each is one run.

| Step | Factor |
|---|--:|
| First version: sweeps over an array of lanes for each position, left to C2's vectoriser | 1.088 |
| Sweeps of 16 lanes in the Vector API; a parallel Dijkstra on the core; 100 tips a site; steering by the mean of two weights | 1.076, 1.065 |
| No allocation in audits; the swaps' inner loop in vectors; 55% of the time for the bound, not 40% | 1.053 |

The whole invented map has 24,493,041 vertices. On three overloaded cores, in a heap of 10 GB, it took 430 s to prepare, and k = 2,000 reached 1.221 in 60.6 s for 100 million drops.
It has not run on 32 cores, where the aim is 1.06 in 10 s. All 40 pmed graphs reached their published optimum within a second each, before the last changes to the schedule.

## What failed

- **Tiles of a fixed three positions for each target.** The tips of the roads are sparse, so their tiles held nearly as many nodes as the whole map, and a coarse round cost as much as an exact one.
- **Steering by the weight just after new rows.** The radius swung by 8% from round to round, since the columns for those rows were still missing.
- **Lowering the cover's radius by a fixed 0.05%** after each success. It spent the whole of 2 s coming down from the quick plan: 1.021 on Prince Edward Island. A step that grows, and a new start at each stage, gave 1.017.
- **A fixed number of quick passes.** With k = 3,000 they ended with too many sites, so the answer was farthest-first's: 1.69. Easing until 5% of the sites are spare, and giving those to the worst clients, gave 1.36, on a machine too slow to do more.
- **Completing a cover for `--radius` only when late.** The search was stopped first, with 647 sites. Completing it every second closing pass gave 465, against a bound of 370.

## Later figures

| Map and drops | k | Cores | Seconds | Factor |
|---|--:|--:|--:|--:|
| Malta, 33,000 vertices, real buildings | 5 to 100 | 3, busy | 2 | 1.000 to 1.005 |
| Prince Edward Island, 46,000 vertices, real buildings | 5 to 100 | 3, busy | 2 | 1.000 to 1.038 |
| An invented United States, 24 million vertices, 300 million drops snapped beforehand; one process with a heap of 16 GB | 2,000 | 32 | 10; 60 | 1.28 to 1.38; 1.046 |

Preparing that last map took 90 s on the same cores. The largest map that has been tried on a cluster has 3.1 million vertices.
`lab/run pmed DIRECTORY` solves OR-Library's 40 pmed graphs, and `lab/run roads` plans on an invented map of the United States.
