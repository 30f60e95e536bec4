# A test of plan quality

> Ceilings on radius and factor, with counted work in place of time

**Problem.** A review made four one-line changes, and all of `core`'s tests still passed: no search for a bound, a tenth of the time, never a
finer net, and no projection repair. The first took courier's factor from 1.067 to 1.408. Soundness was well tested, and the main number was not.
A test on the real clock would measure the machine, and fail whenever it is busy.

## Options

| Time is measured in | Outcome |
|---|---|
| Seconds | Not built. On a busy machine, one-second plans of one input ranged from 1.29 to 1.67 ([search-structure.md](search-structure.md)) |
| Readings of the clock, as the unit tests do | Not built. An audit would be free, and a step of annealing would cost as much as one tile of a sweep |
| **Operations that each algorithm counts** (`WorkClock`) | Chosen. An operation is very roughly a nanosecond, so the schedules see much the same proportions as on a real clock |

On a `WorkClock`, audits and fetches run on the caller's thread. With one thread, a plan then depends on its seed alone. The searches use
`StrictMath`, and a rule of the architecture test keeps it so. Four cases gave the same radius and bound to all six printed digits with the JVM's
mathematical intrinsics, AVX and optimising compiler switched off. We have not run the gate on another processor architecture.

## The ceilings

`QualityGateTest` runs the whole planner with seed 1. Each ceiling is about 0.5% above the worst of eight seeds, so that a change which only
reshuffles the random numbers should pass. The case with coarse nets takes the mean of three seeds, and its ceiling is closer. All cases take about 40 s.

| Case | Drops, k, seconds of work | Radius, eight seeds | Ceiling | Factor, eight seeds | Ceiling |
|---|---|---|---|---|---|
| Courier, km | 500,000, 300, 3 | 95.66 to 96.12 | 96.6 | 1.073 to 1.080 | 1.086 |
| Square, 30 ms a query | 1,000,000, 1,000, 3 | 0.02063 to 0.02095 | 0.0211 | 1.245 to 1.269 | 1.276 |
| Courier, coarse nets, 50 ms a query | 3,000,000, 1,000, 3 | 50.31 to 50.84 | 50.95 | 1.150 to 1.162 | 1.166 |
| Square, annealed against hulls (0.03777 to 0.03817 without) | 2,000,000, 300, 1.5 | 0.03709 to 0.03726 | 0.03745 | 1.176 to 1.188 | 1.195 |
| Cube | 200,000, 100, 2 | 0.1637 to 0.1652 | 0.166 | 1.270 to 1.284 | 1.292 |
| 4-cube | 100,000, 50, 2 | 0.3332 to 0.3376 | 0.3395 | 1.272 to 1.323 | 1.335 |
| Courier at drops | 200,000, 200, 2 | 131.3 to 132.2 | 132.9 | 1.167 to 1.179 | 1.185 |
| Square at drops | 200,000, 200, 1 | 0.04671 to 0.04722 | 0.0475 | 1.202 to 1.216 | 1.222 |
| Courier among candidates | 200,000, 200, 1 | 132.6 to 133.8 | 134.5 | 1.062 to 1.072 | 1.077 |
| Courier, warm | 202,000, 200, 1 | 121.2 to 122.0 | 122.6 | 1.078 to 1.086 | 1.091 |

They were set at 80e598c, before the searches were [restructured](search-structure.md), and were not changed for it. When a search gets better, lower them.
With [soft balls](solid-volumes.md), eight seeds gave factors of 1.175 to 1.188 on the cube and 1.159 to 1.185 on the 4-cube, whose ceilings are now 1.194 and 1.191.

## What it catches

Each of the four changes, made to the restructured code. Cells have the radius and the factor, in bold where they break a ceiling.

| Case | Unchanged | No bound search | A tenth of the time | Never a finer net for sites | No projection repair |
|---|---|---|---|---|---|
| Courier | 95.62, 1.072 | 95.62, **1.403** | **102.7, 1.270** | **97.20, 1.090** | 96.16, 1.079 |
| Square, slow queries | 0.02058, 1.239 | 0.02058, **1.477** | **0.02742, 1.799** | **0.02194, 1.322** | 0.02080, 1.254 |
| Courier, coarse nets | 50.53, 1.152 | 50.53, **1.485** | **66.71, 1.651** | 50.55, 1.152 | **51.64, 1.173** |
| Cube | 0.1650, 1.272 | 0.1650, **1.583** | **0.1869, 1.530** | 0.16596, 1.267 | 0.1650, 1.272 |
| 4-cube | 0.3337, 1.291 | 0.3337, **1.558** | **0.3684, 1.518** | 0.3340, 1.291 | 0.3337, 1.291 |
| Courier at drops | 131.9, 1.171 | 131.9, **1.525** | **157.4, 1.533** | **134.0, 1.193** | 131.9, 1.171 |
| Square at drops | 0.04673, 1.201 | 0.04673, **1.552** | **0.06016, 1.672** | **0.04904, 1.262** | 0.04673, 1.201 |
| Among candidates | 133.1, 1.069 | 133.1, **1.540** | **165.6, 1.493** | 132.6, 1.063 | 133.1, 1.069 |
| Warm | 121.6, 1.080 | 121.6, **1.406** | **152.0, 1.480** | 122.1, 1.083 | 121.7, 1.081 |

**Wrong guess.** We expected any case on a surface to notice the loss of the projection repair. Where the net holds most of the drops it makes no
difference, whether audits are quick or slow. It pays where the net holds a small part of them, and even there not always: on a square of 2 million
drops with k = 1,000, at most 65,536 cells and 150 ms a query, three seeds reached 0.0219 to 0.0222 with it and 0.0215 to 0.0216 *without*. We tried
over a dozen other settings before we kept the one case that guards it.

## What it does not test

- Speed. A kernel that becomes slower but counts the same operations passes. That is for benchmarks.
- Threads, and whatever happens while a net is being fetched, since on counted work every call ends at once.
- A loss of under about 1% in the radius.
- The counts are estimates. Changing one moves the results as a change of the time limit would.
