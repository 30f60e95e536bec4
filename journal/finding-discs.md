# Finding solid discs

**The problem.** Where drops fill an area, weights on drops stall at about 33.2 km on `courier-dense`, under radii near 37 km.
[Solid discs](../docs/guarantees.md#solid-discs) count the overlap that weights cannot. A prototype with one map projection and the incubating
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

The sweep adapts its rows to the time, and serves bounds above 700 km. The raster needs about 6 processor milliseconds a site before it proves anything. So the
sweep stays, and `BoundMethod` takes discs only where the map of holes shows that they fit, and the time and memory suffice.

## What failed

- **One long stage.** With a short sweep as the only safeguard, a proof that ended 0.07% light at the deadline left 32.0 km in place of 34.7.
  A quick first stage with discs now comes first. It costs about 0.03 km, and leaves 34.3.
- **Switching as soon as a late bitmap arrived.** On a cold JVM the interrupted sweep had proved nothing, and the raster then ran out of time: 29.1 km after six
  seconds. Asking for the time of two stages was too strict: a first ten-second plan on nine threads then kept to the sweep, with 32.9 km and a factor of 1.121.
  A late bitmap is now used if 2.4 times the shortest stage is left, and that plan proves 34.57 km and 1.061. On a cold JVM it has no earlier weighted certificate.
- **At least seven rounds a stage** missed a two-second deadline in two runs of three. A late stage may now do with five.

## Limits

- No disc was found around a pole. Cells narrow towards it, and holes are measured across at most 27 of them. Discs serve at 72°, and drops serve everywhere.
- A warm plan keeps the earlier certificate until it beats it, and [starts from its rows](warm-plans.md#the-bound).
- After a lost partition or batch, all discs are withdrawn, even those that other drops still fill.
- On a cold JVM a one-second plan can end with no weighted certificate: 0.151 where the sweep gave 0.160, for 50 sites in a square.
- A plan for the fewest sites uses no discs.
