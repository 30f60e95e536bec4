# One scheduler and one working set

> Algorithms never read the clock; both searches share nets, a sweep and a loop

**Problem.** A review found the searches' kernels clean and their controllers hard to follow. 71 lines in 17 files read the time. There were two
ways to fetch nets, two parallel loops and two angular sweeps, six classes decided the size of a net, and sixteen rounding slacks had no name.
More methods for sites and for bounds are planned, and each would have added to all of these.

## What we chose

| Job | Before | Now |
|---|---|---|
| Reading the clock | Every controller, and several kernels | The package `search.schedule`. An algorithm gets a `Scheduler`, which tells it only whether its span is over and what share has gone |
| Threads | Two pools, a shared loop, and a class to run both searches | `Scheduler` and `ParallelLoop` |
| The drops in memory | A series of nets for each search; audits fed only the sites | One `WorkingSet`, which each search indexes through a `NetRefiner` |
| The size of a net | Six classes | `NetSizes`. `NetFetcher` still turns a size into a level of the grid, within the planner's memory |
| Constraint generation | Two repairs interleaved in one loop | `ConstraintGeneration`, with a `SiteRepair` that is chosen once |
| Angular sweep | One with a sort, one with buckets | `AngularSweep` |
| Vector arithmetic, rounding slacks | Scattered | `Vec` and `Vectors`; `Slack` |

The scheduler is a package and not one class: `Scheduler`, and a small schedule for each method, which holds that method's rules about time. The
architecture test keeps clocks and threads out of `solver`, `bound` and `search.workingset`. The two searches keep their own indexes of the working
set, buckets for one and tiles for the other. We did not try to make one index serve both.

A new method for the bound is chosen in `BoundSearch`, and one for sites in `RadiusSearch` and `FreshStart`. It needs a schedule if it depends on
time, a size in `NetSizes`, calls of `countWork` in its loops, and a case in the [quality gate](quality-gate.md).

**The code did not get shorter.** The three packages went from 7,758 lines to about 9,000, and from 5,446 to about 6,050 without imports, comments and
blank lines. The review had expected to save 1,250. Names for unnamed constants, longer names, and the schedules cost more than the merges saved.

## Does the bound gain from the drops that audits find?

The bound now adds them to each net that it indexes. Mean bounds of eight seeds on counted work, in the gate's cases:

| | Courier, km | Coarse nets | At drops | Candidates | Warm | Square | Cube | 4-cube |
|---|---|---|---|---|---|---|---|---|
| Nets alone | 89.11 | 43.87 | 112.27 | 124.65 | 112.60 | 0.016583 | 0.12898 | 0.2583 |
| With the audits' drops | 89.14 | 43.92 | 112.38 | 124.61 | 112.45 | 0.016597 | 0.12958 | 0.2606 |

On a surface it gains nothing that we can tell from noise. On the cube it gains 0.5%, and did so for all eight seeds; on the 4-cube 0.9%, for six of
eight. This test favours the change: on one thread every audit comes before the bound starts. With several threads the bound sees only the drops
that were found before it fetched its last net, and the runs below cannot tell the gain from noise. We kept it, since it costs one line.

## A mistake in merging the sweeps

The first merged sweep measured a site's turn in pseudo-angles, where the old one had used the sine. All tests passed, the gate too. But on counted
work the radius was 0.08%, 0.13% and 0.15% higher in three cases (8, 20 and 20 seeds; each about one standard error), and 0.3% higher on the square
below. It now uses the sine again, and gives the old sweep's mean radius in those three cases to all six digits. Six plans of the square took 59.0 and 59.5 s of
processor time with it, against 56.3 and 58.0 s with the old sweep and without the audits' drops in the bound.

## Before and after, on the real clock

Commit 8e57a56 against 9f68fb6, alternately, in one process after a warm-up plan. k = 2,000, four threads on four cores, 3 million courier drops or
2 million uniform ones. **The machine was busy:** its 32 cores had a load average of 140 to 245. Medians, with the range of the factor; radii of courier in km.

| Ten seconds, three runs | Radius before | After | Bound before | After | Factor before | After |
|---|---|---|---|---|---|---|
| Courier | 31.30 | 31.29 | 29.57 | 29.60 | 1.059 (1.056 to 1.059) | 1.057 (1.055 to 1.058) |
| ... at drops | 34.11 | 34.11 | 29.59 | 29.60 | 1.153 (1.151 to 1.154) | 1.153 (1.152 to 1.155) |
| ... among candidates | 34.16 | 34.14 | 32.54 | 32.50 | 1.050 (1.050 to 1.050) | 1.050 (1.049 to 1.052) |
| ... warm, after 10,000 new drops | 31.37 | 31.30 | 29.62 | 29.63 | 1.059 (1.058 to 1.061) | 1.058 (1.056 to 1.062) |
| Square | 0.01410 | 0.01414 | 0.01228 | 0.01229 | 1.147 (1.147 to 1.148) | 1.151 (1.149 to 1.152) |
| Square, four runs with the sweep corrected | 0.01413 | 0.01414 | 0.01228 | 0.01228 | 1.151 (1.146 to 1.155) | 1.152 (1.143 to 1.153) |
| Cube | 0.05757 | 0.05763 | 0.04666 | 0.04666 | 1.234 (1.219 to 1.246) | 1.235 (1.232 to 1.250) |
| 4-cube | 0.1212 | 0.1215 | 0.09236 | 0.09315 | 1.311 (1.308 to 1.318) | 1.302 (1.300 to 1.319) |

| One second, nine runs | Radius before | After | Bound before | After | Factor before | After |
|---|---|---|---|---|---|---|
| Courier | 32.04 | 32.04 | 28.27 | 28.27 | 1.130 (1.119 to 1.241) | 1.133 (1.122 to 1.237) |
| ... at drops | 35.33 | 35.47 | 28.29 | 28.18 | 1.248 (1.234 to 1.379) | 1.247 (1.232 to 1.381) |
| ... among candidates | 35.07 | 34.98 | 29.53 | 30.35 | 1.188 (1.129 to 1.249) | 1.153 (1.126 to 1.226) |
| ... warm | 31.39 | 31.42 | 29.57 | 29.60 | 1.062 (1.058 to 1.066) | 1.062 (1.059 to 1.077) |
| Square | 0.01551 | 0.01514 | 0.01057 | 0.01057 | 1.405 (1.303 to 1.639) | 1.432 (1.305 to 1.571) |
| Square, twelve runs with the sweep corrected | 0.01590 | 0.01529 | 0.01057 | 0.01057 | 1.504 (1.289 to 1.667) | 1.446 (1.303 to 1.539) |
| Cube | 0.07626 | 0.07648 | 0.03794 | 0.03794 | 1.949 (1.794 to 2.016) | 2.016 (1.756 to 2.016) |
| 4-cube | 0.1698 | 0.1698 | 0.08178 | 0.08178 | 2.076 (2.065 to 2.088) | 2.076 (2.076 to 2.088) |

Ten-second plans took at most 9.92 s before and 9.97 s after. One-second plans took at most 1.04 and 1.07 s, except on the 4-cube, where the first
plan alone takes about 2.3 s in both. Warm plans moved 30 to 160 sites before, and 28 to 160 after. We did not measure more than four threads, or a cluster.
