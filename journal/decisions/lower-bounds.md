# Raising the lower bound

> Weighted drops from a linear programme, proved feasible in one pass

**Problem.** Farthest-first proves 23.9 km on courier, where the best radius found is about 36. The most that any certificate of our form
can prove is the optimum of a linear programme: put the greatest weight on drops, with at most 1 in any ball, and find the
largest radius at which the total is above k. On courier that seems to be about 33.3 km. **So a factor of 1.05 is out of reach
of the bound**: it would take a radius under 35 km. What can be won is getting near 33.3 soon, on any data.

All figures are from 8 cores of a 32-core machine whose other cores were at a load average of 20 to 110, for k = 2,000 unless they say
otherwise. They are single runs unless a range is given. `lab/run bound` repeats the results. The trials of settings used
throwaway drivers; commit 3e3fc40 has most of those settings as system properties.

## What ships

Eight threads, with the nets fetched on the same cores. `depot verify`'s check confirmed the last certificate of every run.

| Workload | Farthest-first | Packing, 0.1 to 0.8 s | 1 s | 3 s | 10 s | 60 s | Its check |
|---|---|---|---|---|---|---|---|
| courier, 100 million, km | 23.86 | 28.52 | 31.25 to 31.75 | 32.64 | 33.01 to 33.02 | 33.228 | 1.7 s |
| The same, nets already fetched | | 28.58 | 31.7 to 32.1 | 32.72 | 33.03 to 33.08 | | |
| An earlier prototype in C++, checks not counted | 24.50 | 29.60 | 32.38 | 32.85 | 33.10 | 33.226 | |
| uniform-2d, 10 million | 0.00977 | 0.01083 | | 0.01223 | 0.01244 to 0.01249 | 0.01261 | 1.8 s |
| uniform-3d | 0.0341 | 0.0378 | | | 0.0473 to 0.0478 | 0.0486 | 8 s |
| uniform-4d | 0.0690 | 0.0738 | | | 0.0923 to 0.0937 | 0.0980 | 18 s |

On planted, farthest-first's witnesses already prove the optimum. A second ten-second search of courier, started from the first,
went from 33.085 to 33.139.

The 60 s figure for uniform-4d is the one run of the final code. Three earlier ones gave 0.0974, 0.0975 and 0.0986; the limit on a
net was then just under 2^22 cells, which probably left the first two a level short. Two threads reach 31.9 to 32.1 km on courier in
4 s, and 33.03 in 40 s.

Other shapes, 2 million drops, 5 s:

| | Farthest-first | Packing | Weighted | | | Farthest-first | Packing | Weighted |
|---|---|---|---|---|---|---|---|---|
| rings | 0.0625 | 0.0835 | 0.0851 | | far-square | 5.03 | 5.30 | 6.16 |
| heavy-tail | 0.355 | 0.391 | 0.428 | | line (optimum 2.5e-4) | 2.41e-4 | 2.47e-4 | 2.475e-4 |
| outliers | 0.0101 | 0.0112 | 0.0130 | | clumps-3d | 0.0245 | 0.0270 | 0.0290 |
| globe, km | 196 | 232 | 273 | | clumps-4d | 0.0348 | 0.0367 | 0.0406 |
| pole, km | 5.14 | 5.94 | 7.00 | | sheet-4d | 0.0268 | 0.0320 | 0.0336 |

On 30 million courier drops in 10 s, k = 20,000 goes from 6.62 km to 8.69, and k = 100,000 from 2.53 to the packing's 2.91.

## The method

A greedy sweep packing comes first. Then come stages, each six times as long as the last. In each, the programme goes through *generation* (rows and
balls are added and removed, and the radius is adjusted), *convergence* (radius and rows fixed, ever smaller steps), and the *proof* (`makeFeasible`).

**One pass is the whole proof.** On a surface, each row's weight in turn is lowered by the excess of the heaviest ball on whose boundary it lies.
Weights only fall, so one parallel pass with no locks leaves no ball overloaded. There is no second pass to check the first, and
a bug anywhere else in the search can only cost quality. In a volume, branch and bound does the same: over boxes at first, and
now [over tubes](billions-in-four-dimensions.md).

**The programme is solved by iterative scaling**, which takes one ball at a time and needs no transposed matrix. That prototype's
primal-dual method was not rebuilt, so the two have not been compared on one machine.

## What mattered on a surface

The figure is the total weight left after the proof at a fixed 33 km, in 12 s on one core; 2,000 would prove it, and 10 more are
worth 0.1 km.

| Change | Weight |
|---|---|
| 35,000 / 50,000 / 70,000 rows (77 / 39 / 28 rounds) | 1,916 / 1,935 / 1,954 |
| 90,000 / 130,000 / 180,000 rows (25 / 15 / 9 rounds, other settings) | 1,945 / 1,920 / 1,857 |
| Rows swept evenly / in proportion to their weight | 1,935 / 1,952 |
| Step size 3 / 1 / 0.3, for 74 rounds with 15% of the rows swept | 1,868 / 1,923 / 1,935 |
| Balls in a fixed / a fresh random order | 1,917 / 1,923 |

- We expected the solver of the programme to be the bottleneck. It is the finding of overloaded balls: given the chance, the
  weights fit the known balls and overload the rest. A small step size beats a large one, and the sweep takes half the time.
- Rows matter more than rounds, down to some 25 rounds. So the number of rows is chosen from the time available, and no distance is a fixed constant.
- **Moving the radius while the weights converge fails, either way.** Lowering it takes rows out of the known balls, the weights
  grow into the gap, and the proof's loss went from 21 to 40 in one round. Raising it to spend a surplus lost most of the one-second runs. The
  radius is now fixed before convergence, with a margin from the overload that the sweeps measure.
- Proving at a radius 0.8% lower, to rescue a narrow failure, recovered only a quarter of a large loss.
- Adjusting the radius by the sign of the surplus alone (Rprop) stalled in the noise. Newton's step alone cannot work where the total jumps,
  as it does for three drops and one site. The step is Newton's within Rprop's limits, and small inputs end in a bisection.
- At 1e15, where doubles are 1/8 apart, centres could not be represented and the search proved nothing beyond the packing (5.30).
  Moving the drops to the origin, exactly, gave 6.20 in 6 s.

## Surfaces and volumes each need their own method

| | 10 s, uniform-2d | 5 to 7 s of search, uniform-3d |
|---|---|---|
| Rows by pricing, weights fitted to every ball | **0.01244** | 0.0442 (25,000 rows), 0.0463 (60,000), 0.0467 (130,000) |
| Rows on a lattice, smooth weights, inflated balls | 0.01228 | **0.0484** |
| Rows on a lattice, equal weights | | 0.0475 |

The 3-D figures are extrapolated from the weight left at a fixed radius. In a volume there are too many distinct balls for cutting planes
to converge: 50,000 new overloads turned up in every round. What works is to keep the weights smooth, solve for slightly larger
balls than are proved, and add constraints only for balls that are still overloaded. A proof's cost rises steeply as that margin shrinks, so
the margin follows the measured cost of proving samples. The two cases share the programme, its solver, the stages and the `RadiusController`, and differ in `LpStrategy`.

- Greedy descents to heavy balls fit the noise where rows are dense (0.0481, against 0.0484 with random balls as well), but are
  needed where they are sparse: on Gaussian clumps, 3 descents for each unit of weight gave 0.0314 and 15 gave 0.0335.
- Feeding the proof's own findings back took those clumps from 0.0346 to 0.0355; the proof's loss fell from 268 to 50, 19 and 10.
- Pricing new rows gained nothing in a volume (0.0335 either way).

## The last proof

A stage that fails its proof adds nothing, so the worst of five runs depends on how safely it ends. On courier with 60 times the scattered drops, four threads, 8 to 9 s, three runs each on a busy machine:

| | km |
|---|---|
| Generation for 62% of a stage (shipped) | 33.08 to 33.27 over five series |
| For 70 to 80%, with fewer or quicker rounds of convergence | No better when the proof held; in half of the runs it failed, leaving 28.9 to 32.1 |
| A pool of 5, 16 or 60 cells for each row | 33.02, 33.12, 33.11 |
| Less turnover, more sweeping, more steps, fewer rounds | Within 0.08 of the shipped settings |

With three or four rounds of convergence the proof took 9 to 16 of the weight, and with ten it took 1. So generation now stops in time for about six, and a proof that is under way may end 6% late (`BoundSchedule`).
Twice the gain on the radius gains 0.1 km in a one-second plan, but oscillates in a long stage, so only the first stage does.

**A bug that this made.** When a first stage was cut short and failed, the search concluded that its target was too high, and halved it: ten seconds then proved 29.7 to 30.2 km. It now lowers the target only after a stage that had all its rounds.

**What failed in one second.** Fewer rows (12 or 8 for a site against 20) proved 29.8 and 29.5 km against 30.3 on starved cores. Starting from evenly spread rows saved no time. The first six rounds are erratic either way.

## What is still weak

- A cold JVM spends most of a second compiling. Without a warm-up, a first one-second search proves only the packing.
- A stage that fails its proof adds nothing, and the bound stays at the stage before, 3 to 4% lower on courier at 10 s.
- In a volume, the first second or two rarely beat the packing, and a warm start inherits the radius but not the weights.
- A thin sheet in four dimensions is checked as if it filled its boxes, and gains only 5% over the packing in 5 s.
