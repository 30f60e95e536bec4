# What plans reach on a cluster

**Problem.** Both searches were tuned in one process, where an audit takes milliseconds and the JVM is warm. On the first real
cluster a one-second plan came back no better than farthest-first, and a warm one had moved nothing. `lab/run reach` asks a fresh
cluster for a series of plans over HTTP, and verifies each against drops made again from the seed.

All figures are from a quiet 32-core AMD EPYC with 16 nodes, 96 partitions, k = 2,000, 16 planner threads and a trickle of
new drops; courier has 100 million drops and the others 10 million. Each run has its own cluster and seed. Commits `b35623d` to `d2060d6`.

| Plan | Target | Factor in every run | |
|---|---|---|---|
| courier, 10 s | 1.10, and 36.2 km | 1.092, 1.094, 1.092, 1.095, 1.094 (35.95 to 36.03 km), each after a one-second plan | met |
| The same as a cluster's very first plan | | 1.102, 1.094, 1.094 (35.97 to 36.19 km) | one **missed**, by 0.002 |
| With a data node killed midway | 1.12 | 1.091, 1.090, 1.089, 1.090, 1.091 | met |
| At drops | 0.03 more | 1.110, 1.106, 1.106, 1.108 | met |
| 60 s | 1.08 | 1.076, 1.071, 1.074 | met |
| 80 s on two threads | as 10 s on 16 | 1.091 | met |
| 1 s, after a ten-second plan | 1.20 | 1.235, 1.223, 1.216, 1.219, 1.201 | **missed** |
| 1 s, a cluster's very first plan | 1.20 | 1.56, 2.01, 1.60, 1.92, 1.67, taking 1.2 to 1.4 s | **missed** |
| 1 s warm, one day after a fresh 10 s | no worse; under 10% moved | 0.13 to 0.32% more radius; 3 to 24 sites moved (three runs) | **missed** narrowly |
| courier-mixed, 10 s, the very first plan | within 0.01 of courier | 1.27, 1.29, 1.33, 1.27 | **missed** |
| Its second, with nets remembered | | 1.098, 1.108, 1.097, 1.117 | two **missed** |
| courier-repeat, 10 s | | 1.046 | met |
| uniform-2d, -3d, -4d, 60 s | 1.17, 1.30, 1.35 | 1.119, 1.187, 1.260 (one run each) | met |
| planted-2d, -3d, -4d, 10 s | 1.05 | at most 1.0001, 1.0014, 1.0086 (two plans on one cluster each) | met |

The targets are for the worst of five seeds, and only the rows with five figures have had that. Plans of 10 s and more came within 4% of their
seconds. The goal of 1.05 is out of reach of this kind of certificate, which seems to end near 33.3 km ([lower-bounds.md](lower-bounds.md)).

**What changed on the way** (each figure is one run):

| Commit | 1 s, not the first | 10 s | 1 s warm |
|---|---|---|---|
| `5db9148` | 1.270 | 1.103, 1.100 | 37.80 km after 36.33 |
| `17a318d`: a scheduling bug in the search fixed, less time in reserve, a dry run | 1.233, 1.245 | 1.092 | 37.07 km after 35.94 |
| `d2060d6`: [warm plans](warm-plans.md) use nets as remembered, and concede less | not run again | 1.102, 1.094, 1.094 | 36.26 km after 36.19; 36.14 after 36.02; 36.01 after 35.97 |

Lowering the JIT's thresholds on every node gave 1.229 and 1.225 at one second, no clear gain, and was not kept.

**Why the misses.**
- One second leaves the searches about half of it: a pin and a tally come before, and a pin, a tally and publication after. A cluster's
  first timed plan also runs on code that is not yet compiled.
- In courier-mixed every partition holds nearly every cell, so a fine net is merged from 96 near copies. The second plan, which
  remembers the net, shows that this is most of the cost. Nothing has been tried for it yet. A net is only a hint, so the first thing to try is to
  fetch fine nets from a few partitions when their coarse nets are alike.

**Wrong guess.** We took a search that does well in one process, with a delay added to each audit, to be ready for a cluster. The fixed
costs around it, and a cold JVM, mattered more than the audits' delay.

## Off the map, with five seeds

Commit `0abbbd8`, on the quiet machine: 10 million drops, 8 nodes, 96 partitions, 16 planner threads, and each plan the first on its own cluster.
Three clusters ran at once, so **each had only 10 or 11 cores** for its planner and its nodes. Every plan verified, and came within 2% of its seconds or stopped early.

| Plan | Target | Factor in every run | |
|---|---|---|---|
| uniform-2d, 60 s | 1.17 | 1.128, 1.126, 1.134, 1.132, 1.129 | met |
| uniform-3d, 60 s | 1.30 | 1.211, 1.205, 1.203, 1.213, 1.217 | met |
| uniform-4d, 60 s | 1.35 | 1.304, 1.307, 1.309, 1.289, 1.295 | met |
| planted-2d, 10 s | 1.05 | 1.0002, 1.0002; (1.0015, 1.0006, 1.0003) | met |
| planted-3d, 10 s | 1.05 | 1.0023, 1.0021; (1.0067, 1.0030, 1.0032) | met |
| planted-4d, 10 s | 1.05 | 1.0093, 1.0064, 1.0250; (1.0245, 1.0376) | met |
| planted-2d and -3d at drops, 10 s, a cluster's second plan | 0.03 more | 1.0052 and 1.0000 (one run each) | met |
| planted-4d at drops | 0.03 more | 1.2017 (one run) | **missed** |

Time on that machine ran out, so the seeds in brackets ran at `96e7a83` on six cores of a busy one, with 3 nodes, 12 partitions and six threads.

The uniform factors are 0.01 to 0.05 above those of the earlier single runs on all 32 cores. The radii are alike from run to run, and the
bound is what varies. We did not separate the effect of having a third of the cores from that of the code. The miss at drops is not traced: in one
process, with 5 million drops, [it reached 1.000](sites-at-drops.md).

`lab/run tsplib --seed 77 --threads 6`, in one process, matched all 25 published radii to 0.01; one took 9.95 s, and the rest at most 2.6 s. On the quiet
machine the same seed matched the first 11 before its time ran out, one of them after 9.97 s.
