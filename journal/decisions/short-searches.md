# Short searches

> One stage for the bound, on tiles that suit the time, and a first proof that may outlast the clock

**Problem.** One one-second plan in three lost its proof, and proved 1.55. With two or three threads none had one. On a busy machine the annealer was stopped just before its end too, and the plan kept its greedy sites.

**Choice.**

1. *A first result may be late* (`Overtime`). A first proof on a raster may overrun by a second, or a fifth of a longer search, and a fresh annealing by half a second. A stage that is late concludes at once.
2. *One stage* below about 35 processor seconds for k = 2,000, and no greedy packing before it if the map of holes is remembered.
3. *Larger tiles for less work,* up to twice the side. A round's time follows their number.
4. *The finest cached net,* where a short search had the coarse one.
5. *Discs along the rims from the start,* and rows without weight removed during convergence.

## Whole plans

One process on a quiet 32-core AMD EPYC, 667 million `courier-dense` drops of a new seed, k = 2,000, fresh, with summaries at hand. The two versions ran in turn, three times each.
The final audit takes a quarter of a second of the same cores. The cubes, of 10 million drops, ran on the other 24 cores at the same time.

| Median factor, and range | 4f7f67f5 | 57abe9e4 | Goal |
|---|---|---|---|
| 1 s, eight threads, 15 plans | 1.176 (1.137 to 1.249) | 1.102 (1.095 to 1.115) | 1.10 |
| 2 s, 12 plans | 1.120 (1.111 to 1.153) | 1.082 (1.075 to 1.088), **up to 0.7 s late** | 1.075 |
| 10 s, 6 plans | 1.062 (1.060 to 1.063) | 1.061 (1.059 to 1.062) | 1.056 |
| 1 s, two or three threads, 12 plans | 1.36 (1.30 to 1.49), none with weights | 1.18 (1.15 to 1.20) | |
| Cube, 10 s, 24 threads, 3 plans | 1.210 (1.207 to 1.212) | 1.201 (1.194 to 1.202) | 1.19 |
| 4-cube, 6 plans after each JVM's first | 1.263 (1.252 to 1.270) | 1.237 (1.233 to 1.242) | 1.22 |
| ... each JVM's first | 1.30 to 1.41 | 1.30 to 1.36 | |

**The late plans** had light proofs, as local runs showed. The margin had been fitted on large tiles, whose overloads are larger, and each retry took so large a step that the overloads came back.
The margin on a coarse raster is now 0.27% wider, and a retry has a small step: five proofs that were made light on purpose all passed at the next attempt.
After that, on a busy machine, two seconds gave 1.078 to 1.081 and ended by 2.02 s, and one second gave 1.094 to 1.121.

With eight spinning threads on the same eight cores, ten one-second plans of ten kept their proofs. They proved 1.18 to 1.34, and took 1.1 to 1.7 s.
Before the last two changes, one of nine had lost its proof in a retry, and three had kept greedy sites, probably because they stopped waiting for cached hulls.

k = 20,000 proved 1.117 and 1.116 in 9.7 s, on eight threads with its summaries at hand. The plan that fetched those summaries proved 1.53.

On a cluster under traffic, on the quiet machine, the two versions ran in turn only twice each. Every plan was verified. The later commit also has other work, such as kept summaries and a quicker final audit.

| Factor, and the wait in seconds | 4f7f67f5 | ce60d4a6 |
|---|---|---|
| 10 s, the cluster's first plan | 1.078 (9.85), 1.066 (9.68) | 1.058 (9.07), 1.065 (9.11) |
| 2 s | 1.122 (2.07), 1.106 (2.06) | 1.086 (1.97), 1.082 (1.90) |
| 1 s | 1.765 (1.30), 1.156 (1.12) | 1.136 (0.97), 1.111 (1.04) |

## Each change by itself

Fixed rounds on a busy machine. Twice the time is worth about 2.7% of the bound here. The rows marked * are from a random design of 160 runs that varied 23 constants at once, and are net of their cost in time, to about ±0.1%.

| Change | Bound |
|---|--:|
| A net of 800,000 cells or more, in place of 90,000 | +1.1% |
| Four discs in each tile at a rim* | +0.3%, and about +7% on the largest tiles together with the rows below |
| The same in every tile* | 0 |
| Removing rows without weight* | +0.2% |
| A last step of 0.06, in place of 0.02*. It is now 0.04, for the margin's sake | +0.2% |
| Removing idle balls sooner* | +0.15% |
| Less relaxation of the anchors* | +0.15% |
| Five sweeps after a scan, in place of eight* | +0.1% |
| Seeding each tile's outermost drops* | +0.1% |
| Tiles of 1.3 bounds, in place of 0.9, in 0.35 s and in 0.7 s | +1.7%, +0.3% |

## What failed

- *Larger tiles alone* were worse than the old quick stage, 32.6 km against 32.9: they had too few discs.
- *Remembering the tiles and the hulls' index* was not built. Under traffic the summaries change with every plan, and a what-if has another k. Set-up still takes about 15% of a one-second search, and the greedy start 10%.
- *The idle last second* of a ten-second plan is worth about 0.0004 of the factor. At that length both searches have levelled off, and faster kernels gain little.
- *Tuning the annealer.* Of 25 constants in 680 runs, none gained over 0.4% in the shortest search, or 0.1% in a longer one. We changed four.
- *Leaving out all pricing in a late stage* proved only 1.08 to 1.11 times the witnesses' bound on a small square, and its test failed 5 runs of 20. A round of pricing that takes under 0.1 s is now always run.
- *A test that passes by luck.* A warm plan on a square frees two sites with at most 15 moves for 6 seeds of 24, both before and after this work; for most others it lays a new lattice. `HullMethodTest` has a lucky seed, and failed at one step on the way.

**Open.** Weights on drops alone, and the proofs in a volume, still get only 6% of overtime. So a cold plan, or a short one on sparser drops, can still end with a packing.
