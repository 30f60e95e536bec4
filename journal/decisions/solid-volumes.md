# The bound in a solid volume

> Rows on a rotated lattice, weights fitted to soft balls, and one proof

**Problem.** On ten million even drops with k = 2,000, ten seconds on 16 threads proved a factor of 1.24 in the cube and 1.32 in the 4-cube.
Most of that gap was in the bound. The staged programme fits its weights to one violated ball after another, and in a volume finding those is the main cost.

**Choice.** Where drops fill a volume, fit smooth weights without looking at any real ball, and prove them once.

1. `RotatedLattice` lays nodes over the data and 0.8 radii beyond it. Each chooses its nearest drop as a row. The outer nodes all choose drops on the faces, where the best weights lie.
2. A net erodes a face by up to a cell. `OutermostDropsQuery` returns, for each border cell of the first net, the drop nearest to a point three sides outward.
3. `SoftBallLp` fits the weights to 50 soft-edged balls a site, each of which sets aside a *risk* for the real balls that hold more than it.
4. `CalibratedProof` searches four samples of a fiftieth of the regions, to choose the proved radius and the surplus of weight. Then the existing branch and bound proves it. Nothing else bears on soundness.

`BoundMethod` chooses it if there are no fixed depots or candidates, the drops have a dimension of 1.5 or more, they are dense around the rows of a greedy packing,
and a first small fit leaves at most 8% of its weight on rows heavier than 0.2. The staged programme gets whatever time is left, which with few sites is most of it.

## Figures

One process, ten million drops, k = 2,000, single runs on four cores of a busy machine. Forty seconds on four threads are the processor time of ten on sixteen.
`lab/run curve uniform-4d --points 10000000 -k 2000 --threads 16 --seconds 10` repeats it.

| | Seconds | Radius | Bound | Factor |
|---|--:|--:|--:|--:|
| Cube | 40 | 0.05849 | 0.04924 | 1.188 |
| 4-cube | 15 | 0.12619, 0.12483 | 0.09599, 0.09749 | 1.315, 1.281 |
| 4-cube | 40 | 0.12378 | 0.10042 | 1.233 |
| **Cube, final code, verified** | 40 | 0.05837 | 0.04927 | **1.185** |
| **4-cube, final code, verified** | 40 | 0.12330 | 0.10100 | **1.221** |

The first three rows were taken before the order of the rows was corrected (see the last entry below), and their plans were not verified.
Afterwards, a cluster of three nodes with three million drops in the 4-cube, under traffic, gave 0.12199 / 0.09843 = 1.239 in 27 s on six threads, and `depot verify` accepted it in 31 s.
A plan of 15 s gave only 1.562, also verified. Sixteen other nodes were running on the same cores during both.

The two methods on counted work: a million drops, k = 400, eight seconds on one thread. The radius is the same for both.

| Factor | Cube | 4-cube | Ellipsoid, 4-D | Ellipsoid with 20 outliers, 3-D | Sheet, 3-D | Sheet, 4-D | Gaussians, 3-D | Gaussians, 4-D |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Staged programme | 1.257 | 1.281 | 1.308 | 1.255 | 1.238 | 1.297 | **1.166** | **1.224** |
| Soft balls first | **1.197** | **1.228** | **1.235** | **1.200** | **1.183** | **1.239** | 1.173 | 1.250 |
| Weight on rows above 0.2 | 0.4% | 4% | 0% | 4% | 0.3% | 3% | 25% | 42% |

The last row set the threshold. Sparse drops still pay for the test: on 300,000 Gaussian or clumped drops with k from 10 to 300, the bound changed by −1.8% to +0.9%.
With k = 10 on the cubes it rose by 2% and 9%, and with k = 1 it changed by +0.1% and −0.7%.

## What failed

All on the 4-cube, with 72 processor seconds for the bound.

| | Bound |
|---|--:|
| No outermost drops; each stage sized by the time of the fit before | 0.0986 |
| Outermost drops; sized by the time of the last round alone | 0.0952, 0.0997 |
| **Sized by a typical speed, unless the first fit was over four times slower; a first stage of two rounds** | **0.1006** |

- *That a small first stage measures the machine.* It runs on cold code, beside the fetch of the fine net, and was two to three times too slow a guide. The search then spent half its time on small stages, or never began a large one.
- *Testing every drop of a leaf against every border cell near it* took 4.2 s beside the first fit. Merging the two in Z-order takes 2.3 s.
- *Counting a row's neighbours within 1.25 bounds* found no sparse row in the Gaussians: a tail drop has its cluster that near. Within 0.75 bounds, 4% of their rows have under four, against none in a cube.
- The first version gave the certificate its rows in the order from before their last tiling. Tiling sorted rows again hardly moves them, so large certificates passed the independent check. A cube with one far outlier did not, and is now a test.
