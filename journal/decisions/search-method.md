# How sites are searched for

> A cover search, after annealing in volumes; a penalty search lost

**Problem.** Farthest-first with recentring leaves courier at 48.3 km, and earlier prototypes had reached 35.9 in ten
seconds: with a penalty search that relocates sites by local trials, then a cover search as a finisher. That is two large
methods, both tuned in kilometres. Which do we need, and for which data?

All figures are single runs with k = 2,000 on 8 cores of a busy 32-core machine; courier has 100 million drops and the
cubes 10 million. Radii are true ones unless marked *net*. Runs that differ only in the seed differ by about 0.05 km.
`lab/run radius` prints the curves of the method that shipped.

## The methods compared

1. **Penalty search with trials** (commit 46affbf): L-BFGS on patches of 24 sites, trials that move, remove or insert a
   site in patches of 13, and Metropolis acceptance.
2. **Cover search** (`RadiusDescent`, `CoverSearch`, `BreakoutWorker`): fix a radius, and move single sites to cover weighted drops.
3. **Annealing** (`HeavyBall`, `PenaltyGradient`): all sites at once, by momentum, on fresh samples of the worst served drops.

| | courier, km | square | cube | 4-cube |
|---|---|---|---|---|
| Start | 48.3 | 0.0188 | 0.0844 | 0.1846 |
| Penalty with trials, 10 s | 36.94 | 0.01499 | 0.0613 | 0.1371 |
| The same without trials, 10 s | | 0.01457 | 0.0618 | 0.1359 |
| Cover alone, 10 s | **35.8 to 36.0** | 0.01430 | 0.0641 (net) | 0.1420 (net) |
| Annealing alone, 5 s (4-cube 10 s) | | 0.0145 to 0.0146 | 0.0591 | 0.1243 |
| Annealing, then cover, 10 s | 35.96, 35.98 | **0.01421** | **0.0585** | **0.1239** |

The penalty runs gave their last 15% to an untuned cover search. The penalty search got one round of tuning and the others many, so the table is unfair to it; the prototype had 36.07.
But the cover search passed 36.3 km on its first run, with no tuning at all, and also does sites at drops, candidates,
fixed depots and warm starts. The trials were the largest piece of code, and they were removed.

**Choice.** The cover search always ends the search. Annealing comes first if the drops' box-counting dimension, at
64 cells to a site, is over 1.92, and gets from 30% of the time on a square to 85% in a volume. Courier measures 1.83 to
1.85. On clumps in three and four dimensions (2.2 and 2.4) the choice hardly mattered: 0.0367 against 0.0369, and
0.0515 against 0.0514, with and without annealing.

## The cover search

Threads share one state and lock no region. A drop's weight, cover count and owner are one word, changed by atomic
addition, which is enough to keep every site's loss exact. With under 50 sites to a thread, threads run a portfolio of independent searches instead
(courier, k = 200, 5 s: 133.0 km for one team of eight, 133.5 for four teams and for eight; so we set it low).

We tuned on a fixed net of 2.5 million drops, with no audits (*net* radii in km, after 8 s):

| Variant | Radius |
|---|---|
| Weights never decay | 35.86 |
| They decay to nothing every 200 evaluations for each site | 35.79 |
| ... every 20 (after 4 s, against 35.91) | 36.07 |
| They decay every 15 to 50, but a drop keeps a little | 35.70 to 35.79 |
| ... unless it lies deep in one ball (half again as many steps a second) | 35.69 to 35.73 |
| A target that no move covers gains all of the best move's deficit at once, not 30% (against 35.79) | 35.95 |
| Always the latest uncovered drop, not one of the last few (against 35.72 to 35.79) | 35.89 |
| No tabu on the last mover (against 35.79) | 35.77 |

So the tabu was removed. Taking the farthest drop of a whole uncovered area instead of one bucket's, and moving on while a few drops are still uncovered, gained nothing that we could tell from noise. A dozen other settings all end between 35.69 and 35.79.

## Annealing

- With momentum and a narrow band, sites drifted away from the drops that had been collected, and the cube's radius
  *rose* from 0.061 to 0.11. Hence the limit on a move.
- The worst cell stayed 3 to 4% above the typical one: a site in the middle of a cell that is too large feels no force,
  and its neighbours feel nothing of its drops. Letting far drops pull at the next three sites too took the cube from
  0.0610 to 0.0592 in 5 s. Nothing else that we tried gained as much.
- A net keeps the least drop of each cell, so it has few drops on the upper faces of a cube. In four dimensions a solution that was
  0.125 on the net was 0.150 in truth. Audits therefore run from the start.

## Wrong guesses

We took the cover search for a finisher, and too slow for uniform data; it is the main method, and beats annealing on the
square. We expected it to need vector instructions; a step takes some 50 µs, and a million steps are enough.

## What it reaches

`lab/run radius`, new seeds, 8 threads. The time includes fetching the fine net (about a second) and every audit, on the
same 8 cores. Radii are at shares of the time allowed.

| | Seconds | Start | 10% | 30% | 50% | 70% | End | Other runs ended at |
|---|---|---|---|---|---|---|---|---|
| courier, km | 1 | 47.51 | 44.15 | 43.11 | 37.80 | 37.80 | 37.12 | 36.77, 37.19, 37.61; 39 to 43 in a cold JVM |
| | 10 | 47.51 | 38.26 | 36.16 | 36.14 | 35.95 | 35.91 | 35.81, 35.87, 35.91, 35.96 |
| | 60 | 47.51 | 36.18 | 35.85 | 35.85 | 35.85 | 35.76 | |
| ... 2 threads, 2 cores | 40 | 48.26 | 40.39 | 36.49 | 35.95 | 35.95 | 35.81 | |
| ... at drops | 10 | 51.03 | 43.17 | 37.12 | 36.58 | 36.49 | 36.47 | 36.42 |
| square | 60 | 0.01850 | 0.01580 | 0.01429 | 0.01418 | 0.01418 | 0.01412 | 0.01436 at 10 s |
| cube | 30 | 0.0874 | 0.0703 | 0.0661 | 0.0643 | 0.0598 | 0.0583 | 0.0587 at 10 s |
| 4-cube | 30 | 0.1814 | 0.1604 | 0.1442 | 0.1420 | 0.1287 | 0.1233 | 0.1255 at 10 s |

Planted, whose optimum is 1, ends at 1.0001, 1.004 and 1.068 after 5 s in two, three and four dimensions, and at 1.0001
after 10 s in three and four. `lab/run tsplib` matched all 25 published radii with one seed, the slowest after 7.1 s, and 23
with another; the other two were 0.004% over. Six later ten-second runs on courier, after a change to the schedule of
audits, ended between 35.89 and 36.00 km; generating constraints half as often or keeping more time for the end made no clear difference.

Ten made-up terrains of 4 million drops, with no tuning; the radius after 3 s over farthest-first's with recentring:

| | k = 10 | 2,000 | 20,000 |
|---|---|---|---|
| line (the optimum is 0.82, 0.63 and 0.80) | 0.82 | 0.63 | 0.82 |
| rings | 0.94 | 0.70 | 0.64 |
| heavy-tail | 0.82 | 0.69 | 0.69 |
| outliers | 0.86 | 0.73 | 0.82 |
| globe | 0.84 | 0.80 | 0.82 |
| pole | 0.86 | 0.75 | 1.00 |
| far-square | 0.89 | 0.81 | 0.90 |
| clumps-3d | 0.81 | 0.73 | 0.87 |
| clumps-4d | 0.89 | 0.70 | 0.97 |
| sheet-4d | 0.88 | 0.82 | 0.88 |

**Missed.** Sites at drops come within 1.6% of sites anywhere on courier, and about 2% on the square (0.01459 in 6 s), but not in volumes:
0.0613 on the cube (10 s, +5%), 0.146 on the 4-cube (6 s, +18%), and 1.05, 1.13 and 1.25 on planted. [A later entry](sites-at-drops.md) repairs much of that.
One second buys next to nothing on the 4-cube, where an audit takes a seventh of it.
