# Plans on distributions that the searches were not tuned to

> Twenty-one terrains; audits look sites up where they outnumber the drops

**Problem.** The searches were built on one country and three cubes. `lab/run shapes all --points 2000000 -k 10,100,2000,20000 --seconds 1,10 --threads 6`
plans and verifies on 21 made-up terrains, in one process; `Terrain` describes them.

Each cell has the factor after 1 s and after 10 s, and in bold any wait that broke the promise of 10% or 0.2 s. Single runs on six cores of a
very busy 32-core machine, at `d1f41e9` down to far-square and `c1f4f8f` from there. All 168 plans verified, the slowest in 5.6 s.

| Terrain | k = 10 | 100 | 2,000 | 20,000 |
|---|---|---|---|---|
| line | 1.07; 1.00 | 1.00; 1.00 | 1.03; 1.01 | 1.29; 1.05 |
| rings | 1.02; 1.02 | 1.04; 1.02 | 1.07; 1.02 | 2.07; 1.07 |
| heavy-tail | 1.00; 1.00 | 1.02; 1.02 | 1.17; 1.05 | 1.52; 1.16 |
| outliers | 1.22; 1.22 | 1.11; 1.11 | 1.30; 1.14 | 1.69 (**2.5 s**); 1.23 |
| globe | 1.18; 1.16 | 1.18; 1.15 | 1.57; 1.16 | 1.82 (**2.1 s**); 1.28 |
| pole | 1.02; 1.01 | 1.25; 1.09 | 1.80; 1.11 | 1.88 (**3.5 s**); 1.44 |
| far-square | 1.02; 1.02 | 1.12; 1.11 | 1.35; 1.16 | 1.70 (**2.5 s**); 1.47 |
| world | 1.61; 1.12 | 1.10; 1.08 | 2.03; 1.02 | 2.05 (**1.4 s**); 1.23 |
| city | 1.01; 1.01 | 1.19; 1.07 | 1.14; 1.07 | 1.98; 1.13 |
| roads | 1.01; 1.02 | 1.07; 1.04 | 1.12; 1.02 | 2.00; 1.06 |
| scales | 1.02; 1.02 | 1.10; 1.09 | 1.23; 1.09 | 1.89; 1.07 |
| lattice-2d | 1.01; 1.00 | 1.09; 1.07 | 1.20; 1.07 | 1.41; 1.00 |
| clumps-3d | 1.14; 1.03 | 1.15; 1.08 | 1.55; 1.12 | 1.93 (**3.0 s**); 1.39 |
| clumps-4d | 1.17; 1.07 | 1.17; 1.09 | 1.84; 1.15 | 2.00 (**1.6 s**); 1.47 |
| sheet-4d | 1.21; 1.07 | 1.29; 1.21 | 1.60; 1.24 | 1.94 (**2.7 s**); 1.40 |
| lattice-4d | 1.17; 1.15 | 1.35; 1.24 | 2.05 (**1.4 s**); 1.28 | 2.00 (**1.4 s**); 1.64 |
| duplicates-3d | 1.08; 1.06 | 1.23; 1.12 | 1.29; 1.12 | 1.95; 1.02 |
| strays-3d | 1.00; 1.00 | 1.52; 1.32 | 2.01 (**1.6 s**); 1.24 | 1.99 (**4.5 s**); 1.55 |
| curve-3d | 1.08; 1.03 | 1.03; 1.02 | 1.08; 1.02 | 1.54; 1.10 |
| shell-3d | 1.19; 1.14 | 1.30; 1.16 | 1.51; 1.21 | 1.80 (**2.5 s**); 1.36 |
| gaussian-4d | 1.14; 1.05 | 1.25; 1.16 | 1.94; 1.30 | 2.05 (**3.6 s**); 1.69 |

An earlier pass, before the changes below, had one second on world at 1.06 for k = 2,000, and on clumps-4d at 1.51. We have not found out how much
of that difference is other work on the machine. A uniformly filled surface cannot be proved much below 1.10, since discs that cover it must overlap, and a volume fares worse.

## What it found

The worst cases had k = 20,000. On 3 million uniform 4-D drops, a first plan took 18.6 and 22.5 s, and a ten-second plan 20.0 s. Near the
pole, one second took 6.4 s, and ten took 12.8 s to reach 2.08.

- **Audits filtered more sites than there were drops.** Where a partition's drops are sparser than the sites, a leaf is wider than a site's
  cell and keeps hundreds of candidates. Such drops now look their site up in a k-d tree. A counting audit of 20,000 sites over 200,000 4-D drops went from
  4.3 to 0.7 µs a drop, and over 100,000 in 3-D from 2.2 to 0.5. Switching at 32 candidates made k = 2,000 up to three times slower, so it is 256. On a thin sample
  of courier with 20,000 sites the look-up was slower (0.7 against 0.4 µs); we then made the switch rarer for inner nodes, and did not measure again.
- **The packing's tiles held one drop each** in four dimensions, because their width was chosen for a surface.

With both, that first plan takes 8.4 s, and the ten-second plan is on time.

**What failed.** Starting from half as large a net for large k: better on one of three terrains after 8 s, worse on two, and later at one second on all.

## Still weak

- With k = 20,000 the first plan that keeps 2+ε takes up to 4.5 s here, so a one-second plan is late. That also happened twice with k = 2,000.
- With k = 20,000 in a volume, ten seconds on six threads seldom prove more than the packing.
- A sheet in a volume gets the volume's method, and proves less than the same sheet would as a map (shell-3d against globe).

## Before and after solid discs, hulls and soft balls

`lab/run shapes all --points 1000000 -k 10,200,2000,20000 --seconds 2 --threads 2`, at commit 8e57a56 and after those methods, on two busy cores and without verification. Of 84 single runs,
21 had a factor over 1% better and 16 over 1% worse. We repeated five of the terrains that lost (roads, clumps-3d, sheet-4d, pole and world) with k = 200 and 2,000, another seed and 4 s.
Only two of those ten were still over 1% worse: clumps-3d with k = 200 (1.127 to 1.159, mostly in the bound) and world with k = 2,000 (1.040 to 1.051, in the radius).
So few drops seldom use hulls or discs, and with k = 20,000 most searches had no time to start.

Six more runs of each, three in a process, showed no loss on world (1.033 to 1.071 before, 1.034 to 1.078 after). The loss on clumps-3d was real: on warm code, 1.077 to 1.097 had become 1.123 to 1.129.
Soft balls took 40 to 95% of the time there, for a bound 4% below that of the staged programme. Their first fit left 10 to 14% of its weight on heavy rows, against at most 4% on six evenly filled terrains,
so the limit went from 15% to 8%. That gives 1.086 to 1.096. The rejected fit still costs 7 to 22% of the time, and in a search of a third of this work soft balls were 1% better on these clumps.
