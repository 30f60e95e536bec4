# The search on other nodes

> Built for both searches, and removed: even with no network it gained at most 0.0015

The code, with its tests, is in commit d7005324.

A zone of a hundred-machine cluster has an 8-core planner and about 33 idle one-core machines. The search used only the planner.
At full density and k = 2,000 the bound reaches 34.58 km in 21 processor seconds, and 34.81 in 82. The radius falls from 37.05 km at two seconds to 36.74 at ten.

## The bound

A round has 12,000 tiles, 150,000 rows and 380,000 balls. Pricing takes 22% of it, and needs the net and the map of holes, over 50 MB. The rest needs only rows and balls.

| Option | Limit with 33 workers, estimated | Cost |
|---|---|---|
| Workers keep their part of the summaries, and price too | 5 times six threads | A cache of evidence on every node, to fill, move when tiles are balanced, and purge |
| **The planner prices, and sends rows and balls in every round** | 2 times | 12.7 MB a round. Workers keep nothing |

The first would gain about 0.001 more at ten seconds. We built the second. A worker's task is then a function of its messages, so the planner repeats a failed or late one itself, and gets the same bits.
The same rule covers proofs. The planner could make the last proof alone, but that takes 0.4 s, and a worker runs the same code behind a checksum, as the audit does.

Shared rows take the longer steps of CoCoA+. In one process, after 11 fixed rounds, the proved weight was worth:

| Change, by itself | km |
|---|--:|
| No workers | 34.576 |
| 33 workers, exchanging every 3 sweeps; 64 workers | 34.540; 34.521 |
| Every 4 sweeps while generating; every 6 | 34.519; 34.473 |
| Every 2 sweeps while converging; every sweep | 34.542; 34.559 |
| Pricing on the cover of the round before, so that it could overlap the sweeps | 34.428 |

Stale pricing needs half as many rounds again, which is all that overlap would give, so it was dropped. One sharded certificate was confirmed against all 667 million drops.

## The sites

Each worker gets the hulls once in a plan, 0.65 MB, and builds its region in 0.13 to 0.25 s. In each round it anneals one patch for the round's time. A late patch stays as it was, so no round waits.
Polishing and warm starts stay on the planner: they count swaps and moves over all patches.

In one process, three seconds on one thread gave 37.04 and 36.90 km, and with three workers 36.85, 37.04 and 36.73.

## On a cluster, it has not gained

One machine of 32 virtual cores ran a planner on 8, and 24 data nodes on one each, with TLS, 667 million drops and small writes. Each run restarted the cluster. These plans were not verified.

| Factor, in three runs | 10 s | 2 s |
|---|---|---|
| No workers | 1.056, 1.058, 1.058 | 1.104 to 1.109 |
| The bound on 24 workers, which yield their core every 0.5 ms | 1.069, 1.061, 1.060 | 1.123 to 1.161 |
| The same, with a worker killed | 1.061, 1.058, 1.059 | |
| **A later build without yielding, on a host that was itself starved** | | |
| No workers | 1.348, 1.080, 1.063 | 1.25 to 1.52; 1.13 to 1.16; 1.12 to 1.13 |
| The sites on 24 workers | 1.286, 1.065, 1.063 | 1.21 to 1.86; 1.17 to 1.20; 1.13 to 1.14 |
| The sites on 8, and the bound on 16 | 1.091, 1.070, 1.063 | 1.61 to 2.01; 1.32 to 1.33; 1.16 |

The second series ran in that order while the cluster was still warming, so its later rows only look better. With workers, the slowest writes of a two-second plan took up to 0.4 s, against 0.09 without.

They [lost on 99 machines](three-zones-run.md#the-answers) too.

- **Thirty threads were no quicker than six.** A sharded round took 130 to 550 ms, and a local one 70 to 520. A proof took 260 to 460 ms, against 350 to 500, where the limit is about 90.
- We blamed the yielding. Removing it showed no gain, though that series is too noisy to say.
- The planner's own shards were as slow as the median worker's, with no network at all. So either the 32 virtual cores do not run at once, or a shard costs far more there than in one process. In one process, sharding adds under a fifth.
- The slowest worker took 1.1 to 3 times as long as the median, and a round waits for it five times.
- The schedule expects a gain before it has measured one, so it chooses more effort than fits. The planner's end is not rehearsed either.
- Sending the hulls to 24 workers, and the rounds, made 68 MB in a two-second plan, which takes the planner's cores from the bound.
- Sharded proofs often ended just below k, despite a margin of 0.07%, and had to be repeated.

## Under faults

Two planners and three data nodes shared four cores, with 2.1 million drops, k = 300 and small writes. Workers were paused singly and together, killed, and asked for by both planners at once.
The independent check's prover confirmed all 24 plans, of which 20 had used workers and 14 had solid discs. With a fifth of the drops, neither search called a worker.

Once, with one of three data nodes paused for 2.5 s, a five-second plan took 14.6 s and a write 9.6 s. The cause is unknown. In 34 more such pauses, 6 of them with workers in use,
the slowest plan took 5.7 s and the slowest write that we saw 2.6 s.

## Why not

We suspected cold code on one-core workers, large messages and stragglers. So we took all three away: one warm process on a quiet 32-core AMD EPYC, a thread for each worker, and messages passed in memory.
Each search had 7.7 s, as in a ten-second plan on 99 machines, on 667 million `courier-dense` drops with k = 2,000.

| Three runs, km | | Processor seconds | Gain in the factor |
|---|---|--:|--:|
| The bound, on six threads | 34.713, 34.714, 34.715 | 47 | |
| ... and 22 workers, in 280 MB of messages | 34.723, 34.720, 34.720 | 81 | **0.0002** |
| ... on 28 threads that share their memory | 34.808, 34.809, 34.798 | 170 | 0.0028 |
| The radius, on two threads | 36.705, 36.667, 36.667 | 17 | |
| ... and 11 workers | 36.649, 36.610, 36.621 | 69 | **0.0015** |
| ... and 22 workers | 36.602, 36.647, 36.767 | 110 | 0.0002 |
| ... with three times the rounds | 36.659, 36.699, 36.699 | 83 | None |
| ... on 24 threads that share their memory | 36.693, 36.707, 36.648 | 90 | None |

So all three guesses were wrong.

- **Shards kept only 11 of 28 cores busy.** The planner prices, routes rows and sums changes alone, and every exchange waits for the slowest shard. Without those waits the design's limit is twice the work, which is worth 0.0016.
- **The annealer gains nothing from more patches.** More of their sites are held still at a cut, and the radius is decided by polishing and repairs.

More *time* still gains: eight threads proved 1.0586 in 10 s, 1.0515 in 40 s and 1.0493 in 60 s, one run each. But from 25 s on, the bound takes a net of four times the cells, a finer bitmap and a finer raster.
On the summaries of a ten-second plan, 3.6 times the work gains only the 0.0028 above. A bitmap of half the diagonal, which needs four times the memory, gained 0.001 in two runs.

**Choice: both halves are removed.** The best case, 0.0015 before any network, does not pay for a protocol, a rehearsal on every data node, and writes that waited four times as long.
Only workers that keep their part of the summaries and price too could gain more, about 0.003. A planner with 32 cores gains the same with no code. Three and four dimensions were not tried.
