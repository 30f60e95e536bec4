# Sites at drops, in a volume

> A query for the nearest drops, and annealing from drop to drop

**Problem.** On a map, sites at drops cost under 2% of the radius. They cost 18% on the 4-cube, and 5 to 25% on planted balls, although each
ball's centre is a drop. Two things are wrong in a volume. The search knows a net, which seldom holds the best drop. And drops are far
apart: among 10 million in the 4-cube the nearest is a tenth of the radius away, so rounding good sites to drops spoils it.

Single runs of `lab/run radius --at-drops`, 5 million drops, k = 2,000, on a busy machine.

| | Threads, seconds | 4-cube | Cube | Planted, 2-D | Planted, 4-D |
|---|---|---|---|---|---|
| Anneal, round to the nearest known drop, cover search | 3, 12 | 0.1523 | 0.0665 | 1.049 | 1.42 |
| With `IteratedConditionalModes` after the rounding | 3, 12 | 0.1491 | 0.0626 | 1.049 | 1.41 |
| The same | 6, 12 | 0.1352 | | 1.054 | 1.21 |
| **With a query for the nearest drops** | 6, 10 | 0.1363, 0.1361 | | **1.001** | **1.000** |
| For scale: sites anywhere | 6, 12 | 0.1237 | | | |

**Choice: both.**
- `NearestDropsQuery` brings the nearest drop in each orthant around some points. It is asked once, at the places where sites would stand if they
  were free. It reuses an audit's findings and their merge, by reporting how far a drop lies *inside* a given distance.
- `IteratedConditionalModes` lets each site in turn pick the best of its 16 nearest drops, given where its neighbours stand, so that they make up
  for each other. A cost of the eighth power left the worst known drop at 0.1313, and the fourth at 0.1332 and 0.1362.

On courier (30 million drops, 3 threads, 12 s) the query changes nothing: 35.86 to 35.98 km with it, and 35.92 to 36.01 without.

**Wrong guesses.** We thought that the query alone would do. It solves planted balls, and gains nothing that we could see on the 4-cube,
whose net already holds over half of these drops. For two runs it also seemed to do nothing for planted balls: the lab's wrapper round the auditor was not passing it on.

**Missed.** The 4-cube is still 10% worse at drops. Most cells reach 0.127, and the rest are a few single sites that a few audits cannot repair.
Part of the gap is real, and the certificate cannot show it: its balls are centred anywhere.
On a cluster with 10 million drops, planted balls reached 1.005 and 1.000 in two and three dimensions, but [only 1.20 in four](cluster-factors.md).

## A bound that counts only balls centred at drops

A bound for balls centred anywhere cannot pass the optimum of sites anywhere, which is up to half that of sites at drops. Where all the distinct drops
fit in one net, they now serve as candidates for the last 70% of the bound's time. Each certificate is then raised to the least distance at which a ball
holds W/k, and so often meets the radius exactly. Published instances, five seconds of counted work on one thread, one run each, all verified:

| Instance, k | Radius | Factor, centres anywhere | Centres at drops | ... first aiming 4% below the radius |
|---|---|---|---|---|
| pr439, 40 | 671.75 | 1.159 | 1.000 | 1.000 |
| u1060, 10 | 2273.08 | 1.049 | 1.000 | 1.000 |
| u1060, 100 | 570.01 | 1.198 | 1.033 | 1.008 |
| rl1323, 50 | 1187.27 | 1.144 | 1.020 | 1.022 |
| u1817, 150 | 91.60 | 1.127 | 1.001 | 1.001 |
| pcb3038, 500 | 84.58 | 1.282 | 1.286 | 1.041 |
| usa13509, 100 | 18257.61 | 1.121 | 1.049 | 1.049 |

On pcb3038 the search stayed just under the radius, where the total weight was 499.8 to 500.0, and no stage ended in a proof. Hence the last column, which we kept.
Under traffic, a new drop may be the centre of a heavy ball. The bound is then lowered, and the weights are not solved again; we have not measured what that costs.
