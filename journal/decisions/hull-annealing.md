# Annealing against hulls

> Where drops fill an area, one convex hull for each cell replaces fine nets and most audits

**Problem.** At full density the cover search stopped at 37.2 km for k = 2,000, and was above 40 km after a second. A net holds a small part of such
drops, so the search keeps finding gaps by audit and mending them, and it never forms the hexagonal pattern that covers an area best.

**Decision.** Where drops fill an area, fetch the convex hull of each grid cell once (`CellHulls`), and anneal the sites against those hulls through their
Voronoi cells, from a hexagonal lattice (`HullMethod`). Sparse drops, volumes and restricted sites keep the cover search (`NetMethod`).
`RadiusSearch` chooses, and the plan's steps name the choice.

Unless a figure is marked as the prototype's, it is from the search for sites alone, in one process with 96 partitions, on a machine that other work kept
two to three times overloaded. Every radius is an audited one. Runs are single unless several figures are given.

## The method

- **The summary.** Cells are between a seventh and 1/3.5 of the expected radius wide. Vertices are snapped to 256 × 256 sub-cells, so merging is exact
  integer arithmetic, and a vertex takes two bytes. A hash deals tiles of cells into 64 slices: one or two are the sample, and the rest are fetched in
  parts that fit a message. `HullCache` keeps the result, and asks a later cut only for the segments that have newer drops.
- **The energy** is a sum over the points that can be farthest from a site: Voronoi vertices, the points where Voronoi edges leave the drops, and hull
  vertices on the rim. Each costs the square of its distance beyond a band below the target radius. One Gauss-Newton step moves a site.
- **A trial** inserts, removes or moves a site, relaxes the sites around it, and is accepted by the Metropolis rule with a price for each site. The target
  radius follows the count towards k. Threads work on separate patches, cut anew in each round.
- **Stages** of growing length each end in an audit. Its violators must be covered from then on, and after the last stage a polish with a narrow band moves the
  sites near them. One that no site is near gets a site, and the site that is cheapest to lose is removed.

## Results

| courier-dense, 667 million | Threads | Cover search, km | Hull annealing, km |
|---|---|---|---|
| k = 2,000, 10 s | 3 | | 36.65 (fetching the hulls), 36.71 |
| | 2 | | 36.71 |
| k = 2,000, 1 s, code warm and hulls cached | 2 | 40.8 | 37.40, 37.53, 37.57, 37.87 |
| k = 2,000 beside 500 fixed depots, 6 s | 2 | 35.13 | 34.69 |
| k = 20,000, 10 s, hulls cached | 2 | 12.76 | 11.33 |

The radius over the hulls was within 0.04 km of the audited one in those ten-second runs. The 170,081 cells took 1.0 s to read on four cores.

Two threads did as well as three. So when hulls are cached and there are at least 12 ms of processor time for each site, a fresh plan gives the bound three
quarters of its threads, not five eighths. Whole ten-second plans on four threads, one run each, gave 36.70 / 34.28 km = 1.070 with two threads for the sites,
and 36.82 / 34.57 = 1.065 with one. With cold code and nothing cached they reached 36.86 and 36.88 km.

On a cluster of three nodes sharing four cores, with 12 million drops of courier-dense, k = 300 and drops in new places, two fresh five-second plans reached 115.3
and 109.1 km, against 121.6 and 114.3 with the cover search alone (`lab/run reach`, a different seed each). All were verified. The warm plan that followed moved 254
sites after annealing and 257 without it; in a run with no new places it moved 21.

## Tuning by factorial trials

A cluster's plan leaves four sites spare, and on two threads for 8.8 s the prototype's constants then gave 36.71 to 36.90 km in 24 runs, with a mean of 36.78. One run's noise of 0.05 km hides
the effect of any single constant. So each of 340 runs set 13 to 16 constants high or low at random, and a least-squares fit gave each effect to within about 0.009 km. The second and third
series started from the better ends of the one before.

| Change | km |
|---|---|
| The price of a site, from 1.3 to 2 and from 2 to 3.2 radii over the band | −0.028, −0.029; to 5, +0.012 |
| The weight in polishing, from 25 to 100 and on to 300 | −0.033, −0.025 |
| The decay of the weights, from 0.005 to 0.03 and on to 0.08 | −0.034, −0.013 |
| Waking neighbours after a step of 0.6 bands, not 1 | −0.038 |
| Three sites in 1,000 left for polishing, not one | −0.022 |
| One early stage, not two; a narrower band in later stages; larger patches; the last temperature | None |

Eighteen new runs with the chosen constants gave 36.69 to 36.73 km. With four threads and 1.4 s there was no difference: 36.90 to 36.98 km. A warm start keeps the earlier price and weights, for which its own were tuned.
The temperatures, the last band and the growth of the weights had no clear effect, and went back to their earlier values after those runs.

**Half a second on three threads** is at the edge of the method. A quarter of that time goes to indexing the hulls and laying the lattice, and the trials that fit in the rest cannot always close the lattice's gaps.
Of 150 such runs, half were under 37.9 km and a tenth over 38.4; the worst gave 40.6. No constant mended that. On a cluster such a search annealed for only half of its time,
since it reserved both a share of the time and three audits. It now reserves the larger of a share and two audits.

## When it loses

Hulls fill in the gaps between sparse drops, which the cover search makes use of. The share of the occupied cells that are *full*, with a drop within a fifth of
a side of each corner, predicts the winner. Here each method was forced, on two threads, for 10 s on courier-dense and 4 s on 10 million drops of the others.

| Data | k | Full cells | Radius, annealing over cover search |
|---|---|---|---|
| line | 2,000 | 0 | 0.999 |
| roads | 2,000 | 0 | 1.028 |
| city | 2,000; 200 | 0; 0.12 | 1.053; 1.042 |
| scales | 2,000; 200 | 0.05; 0.68 | 1.023; **0.998** |
| heavy-tail | 2,000; 200 | 0.09; 0.10 | 1.035; 1.026 |
| courier-dense, 5.5 million (as sparse as courier at 100 million) | 2,000 | 0.12 | 1.026 |
| rings | 2,000; 200 | 0.15; 0 | 1.024; 1.008 |
| courier-dense, 11 million | 2,000 | 0.22 | 1.019 |
| world | 2,000 | 0.27 | 1.061 |
| courier-dense, 17 million | 2,000 | 0.30 | 1.006 |
| courier-dense, 33 million | 2,000; 500 | 0.46; 0.68 | **0.997; 0.995** |
| | 100; 50; 20 | 0.52; 0.52; 0.46 | 1.004; 1.011; 1.015 |
| outliers | 2,000 | 0.95 | **0.947** |
| uniform-2d | 500; 100; 50; 20 | 1 | **0.966; 0.986; 0.983**; 1.016 |

So hulls are used from 45% of full cells and 100 sites on. Nothing was deleted: every class of the cover search still serves the rows that it wins.

The cover search also serves where the grid cannot: at a pole, whose cells are too narrow to be full; with a radius over 637 km; and with a drop more than 2³⁰ cells
from the origin. The date line needs no special case, since sites are vectors and columns wrap round.

## Options that lost

- **Other summaries**, in a prototype on one thread for 8 s: hulls of 1/16° gave 36.69 to 36.81 km, of 1/8° 36.74 to 36.88, of 1/4° 37.07 to 37.14 and of 1/32°
  36.78 to 36.86. Bounding boxes gave 37.00 to 37.11, and the 8 extreme drops of each cell 37.15 to 37.46. A search of about a second accepts the coarser grid.
- **Parts of the search left out**, in the same prototype, whose median was 36.73 km: without the lattice 37.06, without moves 36.87, without a temperature 36.77,
  and without any trials 41.1. Polishing the cover search's sites gained at most 0.24 km.
- **Real drops as vertices**, which the search for a bound could use as rows, would take 16 bytes each in place of 2. Not built. The audits' violators, which lie
  on rims, go to the working set instead.
- **Choosing the sites to remove by their spacing**, not by their energy, made no difference in twelve short runs.

## What went wrong

- Very short stages ended at up to 54 km. With a dozen rounds the count had not settled, and removing the excess left gaps that sweeps could not close. Short
  stages now aim below k, and polishing swaps a cheap site for one at a large violation. At 0.7 s of counted work, the worst of six seeds fell from 44.1 to 38.3 km.
- The first walk skipped only nodes inside the quadrilateral of a cell's corner drops. A road has no inside, so it read every drop. It now stops at boxes of a few sub-cells.
- We reserved time for the last audit by timing one of the greedy sites. That one is far quicker, since few drops are near its radius, and one-second plans lost
  their only result. A search with one stage now reserves more. A cold ten-second plan on four cores ended at 39.9 km, probably for the same reason, so the
  last stage now leaves up to three audits' time, and its audit is awaited for 3% beyond the end.

## What remains

- With cold code, or hulls that take longer than the plan to fetch, a one-second plan still ends near the greedy radius, as the cover search does with cold nets.
  The hulls that arrive late serve the next plan.
- The lattice is laid in one projection, which is distorted for drops on several continents.
- A search may end with a few sites unused (one repair returned 1,194 of 1,200), because cooling aims below k and polishing keeps its best round. The planner now puts them at badly served drops.
- [Warm plans](warm-plans.md#annealing-with-a-price-on-moves) anneal with a price on moves.
