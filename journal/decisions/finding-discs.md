# Finding solid discs

> A bitmap of occupied cells, and balls on a raster in a chart for each tile; the sweep stays for sparse drops

**The problem.** Where drops fill an area, weights on drops stall at about 33.2 km on `courier-dense`, under radii near 37 km.
[Solid discs](../../design/proofs.md#solid-discs) count the overlap that weights cannot. A prototype with one map projection and the incubating
Vector API proved 34.85 km in 50 processor seconds, given its summaries. The product must also work anywhere on Earth, without that API, by a deadline,
and must get its holes from a cluster.

All figures are single runs with k = 2,000, in one process on a busy shared machine. `lab/run bound courier-dense --points 667000000 --threads 7 --seconds 10,10`
repeats the main one and verifies it. Its first search has nothing remembered, and `--no-discs` gives the sweep.

## What we built

- **The bitmap** (`OccupancyQuery`) has the cells of the nested grid, 109 × 171 m in the middle of the United States. A query names up to 128 pages of 32 KB,
  so an answer is at most 4 MB, and a block with few cells travels as a list. Reading it off 667 million drops took 11 to 14 processor seconds, and it holds 47 MB.
  Each page is remembered with the cut that it was read from, and brought up to date from the newer segments once the drops have grown by 2%.
- **A chart for each tile** (`Chart`, `TileGrid`), in place of a few large ones. Rows are vectors, projected once a round into each tile that they reach.
  Nothing joins charts, and floats are exact enough at any scale.
- **The solver** (`RasterLp`) is the prototype's: proximal steps, row-action sweeps, and balls on a raster whose full scan is the proof.

## Results

| Drops | Threads | Seconds | Sweep | Solid discs |
|---|---|---|---|---|
| courier-dense, 667 million | 9 | 2 | 32.87 km | 34.28 to 34.39 km |
| | 7 | 10, nothing remembered, cold JVM | | 34.50 |
| | 7 | 10 | | 34.31 after 2.3 s, then **34.75** |
| | 7 | 45 | | 34.84 |
| courier, 100 million | 7 | 10 | 32.99 | 33.10 |
| uniform-2d, 100 million | 7 | 2.5 | 0.01220 | 0.01353 |
| | 7 | 10 | 0.01248 | 0.01354 |
| | 4 | 25 | | 0.01357 |

A net of 2.6 million drops, and not 1.3 million, was worth 0.06 km. Long searches held 650 to 900 MB, so a plan with under 400 KB a site keeps to the sweep.
Checking a certificate of 134,000 drops and 13,000 discs against 667 million drops took 585 processor seconds, of which the weights took 25.

## Plain loops against the Vector API

Nanoseconds for the weight of one ball, on AVX-512:

| Near drops | Distances computed each time | A list of indices | One bit for each ball, in an int for each drop | Vector API |
|---|---|---|---|---|
| 40 | 81 | 16 | 23 | 10 |
| 150 | 195 | 41 | 20 | 16 |
| 400 | 566 | 85 | 32 | 23 |

We took the bits, and need no incubating module. We had expected the first column to be vectorised too: C2 in JDK 25 vectorises a cast from float to int, and did
not vectorise any loop with `floatToRawIntBits`. An object for each ball then lost the gain to cache misses, so balls are parallel arrays.

## On sparse drops it only ties

Three million drops, two seconds on eight threads, with the raster forced. The figures are its bound over the sweep's.

| | k = 20 | 200 | 2,000 |
|---|---|---|---|
| courier | 1.000 | 1.004 | 1.000 |
| heavy-tail | 0.999 | 1.000 | 0.995 |
| city | 1.007 | 1.013 | 1.000 |
| roads | 1.002 | 1.005 | 0.998 |
| rings | 1.002 | no proof in time | 0.994 |
| pole | 1.008 | no proof in time | no proof in time |
| uniform-2d | 1.014 | 1.051 | no proof in time |

The sweep adapts its rows to the time, and serves bounds above 700 km. A full stage of the raster needs about 6 processor milliseconds a site. So the
sweep stays, and `BoundMethod` takes discs only where the map of holes shows that they fit, and the time and memory suffice.

## The bound against time

These runs are on the same 667 million drops, in one process on ten cores of a busy machine, with the bitmap and the net remembered. Processor seconds are threads times seconds.

| Threads | Seconds | Sweep, km | Solid discs, km | What runs |
|---|---|---|---|---|
| 5 | 0.4 | 29.10 (no proof) | 31.85 to 31.97 | A quick stage of two rounds |
| 5 | 0.6 | 31.00 to 31.10 | 32.78 to 32.82 | Of three |
| 10 | 1.4 | | 34.03, 34.21 | A quick stage, then a full one |
| 6 | 3 | | 34.30, 34.38 | |
| 10 | 5.3 | | 34.69 to 34.71 | Two full stages |
| 10 | 22 | | 34.81 | |
| 10 | 26 | | **34.91** | The finest summaries and raster |

The certificates of 32.78 and 34.91 km were verified against all the drops.

**A quick stage** has 64 lines, few rows and one round of convergence, and aims 4% low. We had expected rounds to be the cost of a short search, but half of its 0.7 s went to
setting up: a greedy packing, and linking tiles on one thread. It now skips the packing and links in parallel. Weights follow a change of the bound to the power 1.7, so
that the bound can be steered even before the last round. Every search with under 3.5 times the work of a full stage starts with one. A late proof then leaves about 32 km, where it left 29.1.

| A quick stage of three rounds, with | Bound, km | Seconds on five threads |
|---|---|---|
| **16 nodes, and tiles of 0.9 bounds** | 32.82 | 0.52 |
| 8 nodes | 32.63 | 0.59 |
| Only the three smallest discs | 32.55 | 0.56 |
| Half of the sweeps | 32.67 | 0.47 |
| Tiles of 1.3 bounds; of 1.8 | 31.94; 30.28 | 0.27; 0.13 |

**The solver's settings no longer matter.** At 53 processor seconds, 26 single changes of steps, sweeps, tries, rasters and tiles gave 34.65 to 34.73 km, against 34.72. Vectors of 32 bytes in
place of 64 changed nothing. Kernels in 16 bits halved their memory, and saved no time. What limits a long search is its summaries:

| 22 s on ten threads | km |
|---|---|
| The remembered net of 2.6 million drops, and bitmap of 109 × 171 m | 34.806 |
| A bitmap with cells half as wide | 34.832 |
| A net of 10 million | 34.858 |
| Both | 34.881 |
| Both, with 1,024 lines and 64 nodes | 34.903 |

So a search with 25 s and 20 stages' work left fetches both in the background (`RasterSummaries`). They are four times as large as the usual ones, and are not remembered.

**A proof that is light by any amount is worth nothing,** and in a two-second search one of 1,999.5 left 31.9 km in place of 34.2. So the bound may now fall even in the last round. A first proof may also
take 0.1 s past the end of a short search.

**The time of a proof** was a constant, and the last stage then ended up to 3% past its deadline. It is now estimated from the rounds before it, and two proofs' time is kept free.
That costs about 0.02 km.

## The factor against time

Whole fresh plans in one process, with the summaries remembered, on ten cores of a busy machine. Plans for 16 threads ran on ten, for 1.6 times as long, which understates their fixed costs. No sites
were left spare, as they are on a cluster, at a cost of about 0.001. These plans were not verified.

| Plan | Radius, km | Bound, km | Factor | Goal on a cluster |
|---|---|---|---|---|
| 8 threads, 1 s | 37.10 to 37.19 | 32.85 to 33.00 | 1.125 to 1.131 | 1.20 |
| 16 threads, 2 s | 36.79, 36.84 | 34.35, 34.36 | 1.071, 1.072 | 1.10 |
| 8 threads, 10 s | 36.68, 36.73 | 34.74, 34.75 | 1.056, 1.057 | 1.065 |
| 16 threads, 10 s | 36.66, 36.66 | 34.79, 34.79 | 1.054, 1.054 | 1.06 |
| 16 threads, 60 s | 36.60 | 34.94 | 1.047 | 1.054 |

**On a cluster** of 16 nodes that shared those ten cores, with traffic and eight threads, ten-second plans reached 1.059, 1.062 and 1.063 once the summaries were remembered and the merges had ended.
Just after a backfill, with new places, the first three gave 1.68, 1.18 and 1.094, all verified, and the first took 13.6 s. There the data nodes' merges and the reading of the summaries leave the planner
less than a core, and audits queue behind that reading. One-second plans had almost no time to search on those cores. Plans of 1.4 s, which had 0.7 s, gave 1.17, 1.18, 1.24 and 1.61, before the changes for late proofs.

## What the summaries cost

| 667 million drops, k = 2,000 | The planner's memory | Processor seconds to read, warm |
|---|---|---|
| The coarse net, 88,000 drops | 2 MB | 1.3 to 1.9 |
| Hulls, 170,000 cells | 7.5 MB | 4.8 |
| The bitmap | 48 MB | 12 |
| The fine net, 2.6 million drops | 43 MB | 4.4 |

They cost ingestion nothing: a data node keeps none of them, and reads each off its segments when asked. The price is the first plan after a planner starts, which must wait for 23 processor seconds of
reading, and more on cold code. Later plans ask only about newer segments.

## What failed

- **One long stage.** With a short sweep as the only safeguard, a proof that ended 0.07% light at the deadline left 32.0 km in place of 34.7.
  A quick first stage with discs now comes first. It costs about 0.03 km, and leaves 34.3.
- **Switching as soon as a late bitmap arrived.** On a cold JVM the interrupted sweep had proved nothing, and the raster then ran out of time: 29.1 km after six
  seconds. Asking for the time of two stages was too strict: a first ten-second plan on nine threads then kept to the sweep, with 32.9 km and a factor of 1.121.
  Asking for 2.4 times the shortest stage gave that plan 34.57 km and 1.061. With a quick stage to fall back on, 0.9 times is enough.
- **Fetching the hulls before the bitmap and the fine nets** did not help a first plan on a cluster that is short of cores. It stayed at 1.68, and the second went from 1.18 to 1.29.
- **At least seven rounds a stage** missed a two-second deadline in two runs of three. A late stage may now do with five.

## Limits

- No disc was found around a pole. Cells narrow towards it, and holes are measured across at most 27 of them. Discs serve at 72°, and drops serve everywhere.
- A warm plan keeps the earlier certificate until it beats it, and [starts from its rows](warm-plans.md#the-bound).
- After a lost partition or batch, all discs are withdrawn, even those that other drops still fill.
- A search with time for only a quick stage has no greedy packing to fall back on. If that stage is late, the plan keeps farthest-first's bound, 24.2 km.
- A plan for the fewest sites uses no discs.
