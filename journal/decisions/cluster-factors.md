# The factors that plans reach on a cluster

> Every target for the factor, met or missed

**Problem.** Both searches were tuned in one process, where an audit takes milliseconds and the JVM is warm. On the first real
cluster a one-second plan came back no better than farthest-first, and a warm one had moved nothing. `lab/run reach` asks a fresh
cluster for a series of plans over HTTP, and verifies each against drops made again from the seed.

Unless a row says otherwise: commit `96e7a83` on a quiet 32-core AMD EPYC, with 100 million drops, 16 nodes, 96 partitions, k = 2,000, 16 planner threads and a trickle
of new drops. Each figure of a row has its own cluster and seed; the first five rows are `lab/run reach 10 1:warm 1 10:drops 10:kill`, five times. Every plan verified.

| Plan | Target | Factor in every run | |
|---|---|---|---|
| courier, 10 s, a cluster's very first plan | 1.10, and 36.2 km | 1.092, 1.090, 1.091, 1.090, 1.088 (35.90 to 36.01 km) | met |
| With a data node killed midway | 1.12 | 1.091, 1.089, 1.090, 1.090, 1.090 | met |
| At drops | 0.03 more | 1.111, 1.112, 1.111, 1.109, 1.114 | met |
| 1 s warm, one day after a fresh 10 s | no worse; under 10% moved | 1.12, 0.13, 0.01, 0.26, 0.57% more radius; 1 to 26 sites moved | **missed** |
| 1 s, after that day | 1.20 | 1.251, 1.269, 1.233, 1.253, 1.286 (38.1 to 39.2 km over 30.5 to 30.9) | **missed** |
| 1 s, a cluster's very first plan † | 1.20 | 1.42, 1.56, 2.04; its second and third, 1.26 to 1.41 | **missed** |
| 10 s warm, three days after a fresh 10 s † | | 36.01 km after 35.96, 35.98 after 35.88, 36.06 after 36.01; 161, 142 and 1 sites moved | |
| courier-mixed, 10 s, the very first plan | within 0.01 of courier | 1.108 (one run); 1.123 and 1.132 † | **missed** |
| Its second, with nets remembered † | | 1.106, 1.090 | one **missed** |
| 60 s ‡ | 1.08 | 1.073, 1.074, 1.075, 1.074, 1.074 (35.66 to 35.68 km) | met |
| 80 s on two threads ‡ | as 10 s on 16 | 1.083 (one run) | met |
| courier-repeat, 10 s ‡ | within 0.01 of courier | 1.046, 1.048, 1.048, 1.050, 1.045 | met |

† A little before the last changes to the bound, on a host that was short of processor time. There one ten-second plan of three ended at 1.213, probably through a bug since fixed
([lower-bounds.md](lower-bounds.md)); the others were 1.090 and 1.088. ‡ Commit `0abbbd8`, with 8 nodes and 12 planner threads on 12 cores of a busy machine.

A sixth seed, at `7a24e97`, gave **1.1001** as the very first plan, a miss by 0.0001 (36.01 km over 32.73). Three one-second plans straight after it, with no day between, gave 1.205, 1.197 and 1.209.

The targets are for the worst of five seeds, and only the rows with five figures have had that. Plans of 10 s and more came within 3% of their seconds, and those of one second took
0.89 to 1.06 s (up to 1.21 s †). The goal of 1.05 is out of reach of this kind of certificate, which seems to end near 33.3 km.

**What changed on the way:**

| Commit | 1 s, not the first | 10 s | 1 s warm | courier-mixed, first |
|---|---|---|---|---|
| `5db9148` | 1.270 | 1.103, 1.100 | 37.80 km after 36.33 | |
| `17a318d`: a scheduling bug in the search fixed, less time in reserve, a dry run | 1.233, 1.245 | 1.092 | 37.07 km after 35.94 | |
| Up to `d2060d6`: [warm plans](warm-plans.md) use nets as remembered, and concede less | 1.235, 1.223, 1.216, 1.219, 1.201 | 1.092 to 1.095; as the very first plan 1.102, 1.094, 1.094 | 0.13 to 0.32% more, three runs | 1.27, 1.29, 1.33, 1.27 |
| `96e7a83`: [projection repair](projection-repair.md), and nets in steps | 1.233 to 1.286 | 1.088 to 1.092 | 0.01 to 1.12% more | 1.108 |

Lowering the JIT's thresholds on every node gave 1.229 and 1.225 at one second, no clear gain, and was not kept.

**Why the misses.**
- One second leaves the searches 0.5 to 0.7 s: a pin and a counting audit come before, and a pin, a counting audit and publication after. The bound needs about 14 rounds before its first weighted proof,
  and with less time it proves only the packing's 28.4 km. A cluster's first plans also run on code that is not yet compiled.
- **The one-second row is worse than before, probably for the day between:** without it, the sixth seed's plans were as good as ever. This time it came after a day's drops, so the remembered nets had to be brought up to date; and the search for
  sites now has 6 threads of 16, not 8. With 4 nodes and 50 million drops on 12 busy cores, just before that change of threads, five such plans gave 1.218, 1.224, 1.178, 1.186 and 1.162.
- A fresh plan leaves no slack, so one warm second at best matches it. In one process it comes within 0.1% most days; on a cluster it has fewer audits.
- In courier-mixed the first net and the first and last counting audits take 1.3 to 2 s, and every audit a third of a second or more, because every run of every partition borders on every site.

**Wrong guess.** We took a search that does well in one process, with a delay added to each audit, to be ready for a cluster. The fixed
costs around it, and a cold JVM, mattered more than the audits' delay.

## Euclidean workloads, with five seeds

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
