# Twenty-eight billion drops on 498 machines

> Warm plans prove 1.06, but the backfill, the first plans, a capacity and both faults missed their targets

**The question.** [The only run on 1,000 machines](many-machines.md) had one zone, no TLS and 12 billion drops. Since then the catalog has become a witness for every partition, and so the one place that all nodes call in a fault.
One machine cannot run 3,000 nodes, and [99 machines](one-core-machines.md) give the catalog a tenth of its callers and the tree one level less.
So: does the cluster form, take 56 billion drops, plan on time, and recover from a lost zone and a power cut by itself? The run can be afforded once. The same scripts therefore run on 99 machines first.

## Found by reading, beforehand

| At 3,000 nodes | The change |
|---|---|
| Every node read the clock of the catalog's leader every 2 s: 1,500 calls a second, on a machine that also plans | Among hundreds of nodes, only planners do. The others wait up to 16 s, which keeps their connection open: 190 calls a second |
| Those calls held 3,000 of the 4,096 connections that a node kept. A late replica adds up to three for its leader. Beyond the limit every new connection was closed, a client's too | Clients keep their 4,096, and the limit with other nodes is 16,384 |

Neither was measured before its change.

## On 99 machines

Two billion courier drops, with seed 100401. During the backfill the hosts took about half of two planners' processor time.

- Ten plans of ten seconds proved 1.071 to 1.081, a capacity 1.177 and a cover 1.136. Five of the 18 plans were verified.
- With a machine destroyed and a zone cut off, no plan was refused. A write waited 26 s.
- After a power cut the first plan came in 174 s. With [settling](../bugs/catalog-stampede.md#settling) it came in 82 s, but that was after a kill of all nodes, and the absent machines had been replaced.
- One share of a verification was killed for lack of memory. Two followers on its machine each had a heap of 0.8 GB, of which about 40 MB was live. We suspect entries that awaited their turn in the backfill, after which `HeapTrimmer` never found the nodes idle.

## On 498

No more than 500 machines were to be had. So each got its 56 million drops as two partitions, which keeps the large regions split. **3,000 nodes and partitions of full size remain untried.**
The seed was 100402. The build merged 004c3555, 2e4052c8, 1a07296e and f7d1aeea; it lacks b1d0531e and the later changes to the witness. [The manual](../../docs/performance.md#twenty-eight-billion-drops) has every plan.

| | Target, for twice the size | Measured |
|---|---|---|
| Formed; the status | 90 s; 1 s | 89 s; 2.0 and 0.75 s |
| Backfill | 10 minutes | About 14, with an operator |
| Worst factor of the first five; their longest wait | 1.056; 10.3 s | 1.154; 15.4 s |
| The first plan | 1 s | 2.6 s |
| A capacity; a cover | 1.09; 1.15 | Refused; 1.144 |
| Verifying one plan | 120 s | 129 s |
| A machine and then a zone are lost | No plan refused | One of five |
| A power cut | Complete plans in 90 s | None in 200 s |

### The backfill

Every core was full. Within a minute of the start all three planners took themselves for cut off, and so pinned every partition again and again, also through three other nodes. The machine that we looked at had 400 sockets, and its virtual threads used more time than replication and merging together.
Up to 15 live nodes were marked away at once, up to 75 partitions were moving, and the catalog kept replacing its members on one core. We did not measure how much of that the probes caused. A cut-off planner now probes only what it lacked, which no such run has tried.

We intervened twice:

1. After five minutes we restarted two planners, since a settling planner does not probe. The rate stayed near 70 million drops a second.
2. After twelve, 99.7% were in, and two machines had about ten minutes to go. We stopped one for good, and sent the rest of both machines' drops from the client.

**Wrong guess:** that a slow processor makes the last machine. We had given the smallest partitions to the slowest, and those two were among the faster ones.

### The first plans

The first planner logged that it was ready without having finished one rehearsal: `BackgroundPlanner` counts a failed one among its six. So the first four plans fetched 42 to 79 MB of summaries each, where later ones fetched 1.6.
That is not mended. Warm plans searched for only about 7 s, and their last step took 0.9 to 1.3 s. We found no cause for the refused capacity; the planners did not log their queries.

### Faults

- **The zone.** Seven partitions were still unavailable 35 s after the cut. At least one had a replica on the destroyed machine. One more machine was lost by itself at about that time.
- **The power cut** came 45 s after the zone's return, with repairs under way. 23 partitions were missing after 105 s, and one after 115 s. Two of the five absent machines held replicas of that one. Its third waited for them, as it must, since its own disk might have been rolled back.
  With six replicas to a machine, five machines share a partition about one time in five. No plan followed, so nothing shows whether that power cut kept every batch.
