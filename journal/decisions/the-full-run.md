# Twenty-eight billion drops on five hundred machines

> The run at half the target's size, twice: 1.052 in ten seconds, where the time went, and what still fails

## The questions

Do the plan, ingestion and recovery hold with 600 uneven regions of dated, weighted drops, on 1,000 machines of one core and 4 GiB with three nodes each, in three zones 40 to 60 ms apart, with TLS?
[Thirty machines](rehearsing-the-full-run.md) cannot show thousands of nodes and groups, or the slowest of hundreds of machines. Seven machines first tried the script's new measurements.

**The pool refused more than 500 machines.** So each run had 491 data machines, five seeds of eight cores and four senders, with 28 billion drops, which is as much on each. It kept the 600 regions, which made 1,514 shards. 56 billion have still not run.

**The question for the second run.** The first had no planners during its backfill, and three builds. Does a build with its fixes form, fill and plan from the very first? And do hedges of the last tasks remove the tail?
Both depend on the slowest of hundreds of machines. Its planners were restarted once, with a newer build, in mid-backfill; its data nodes ran one build.
That build was from before look-ups, costs, mixed rules and what-ifs were merged.

## Results

| | Target | First run | Second run |
|---|---|---|---|
| Forming | 90 s | [Never healthy](../bugs/relays-at-fifteen-hundred-nodes.md) | 64 s |
| The status | 2 s | 5.4 s | 1.6 and 3.1 s; 11 to 13 s during the backfill, when it wrongly said `unavailable` |
| Backfill | 20 min | 17.9, without planners | 14.7 |
| Ten seconds: the first three | 1.065 in 10.2 s | After a power cut, one of 20 s was refused. With direct calls 1.109, 1.092, 1.086, in up to 12.2 s | **1.137, 1.136, 1.116,** in 9.3 to 10.2 s |
| The next | The same | 1.065, 1.065, 1.064 | After 145 s of quiet: 1.052, 1.052, 1.054, 1.053, 1.052, 1.052, in 9.2 to 10.1 s |
| A machine killed | The same | 1.069 in 9.3 s | 1.051 in **10.5 s** |
| The planner killed | The same | 1.060 in 11.7 s; then 1.067 | 1.054 in 10.1 s |
| A zone cut off | The same | 1.076 in 16 s; then two refused. By our mistake the killed machine was still down, so some shards probably had one replica | 1.056, 1.056, 1.054, 1.058, in 9.7 to **10.6 s**, with that planner still dead. The cut came during the first |
| No seconds; two | 2 s | 4.1 s | 2.00 s; 1.175 in 2.5 s |
| The last twelve months | 1.08 | Refused | **1.240,** and then 1.088 |
| 99% under `2x` | 1.2 | Not asked | **Refused** |
| Small batches at 463 drops a second: median, p99 | | 183 ms, 1.1 s | 152 ms, 1.2 s |
| 50,000 a second, the target's share | p99 under 1 s | 24,000 saved | **29,000 saved,** a p99 of 52 s, and the plan beside it refused |
| A power cut, five machines away | Writes in 2 min, a plan in 3 | No plan in four minutes | The longest write 106 s; a complete plan at 154 s. The next of ten seconds proved 1.53 |
| Verifying | 2 min a plan | All 11 plans in 152 s, and up to 20 s each to join | All 21 plans. A slow machine's share of them took 131 s, and each took up to 14 s to join |

Memory without the page cache peaked at 1.6 GiB on the median machine, and 3.5 on the worst; the disk at 3.0 and 5.8 GiB of 8. A warm plan's own planner moved about 100 MB.
The seeds, whichever led the catalog, were mostly idle outside plans; we did not measure the leader apart.

## Where the time went

From the second run, by `lab/fleet/report`: each machine's counters for every second, and a line for each node's part in each pin and query. Clocks differ by up to 0.07 s.

| Phase | Took | The limit | Half; 90%; the last machine | Up to the 90% | Why the last were last |
|---|---|---|---|---|---|
| **Backfill** | 883 s | 257 s: 57 million drops at [4.5 µs](backfill-on-one-core.md) on a fast core | 581; 783; 883 s | Computing 54%, kernel and network 16%, taken by the host 5%, disk under 1%, idle 25% | Waiting for others. The last tenth of senders had machines as fast and as idle as the rest. Each has two batches in flight, so it goes at the pace of its own shards' replicas |
| **A warm plan** | 9.92 s | See below | | Data machines: computing 16%, kernel 10%, host 5%, idle 68%. Planners computed for 56 to 74% | |
| Admission | 0.18 s | 0.05: one commit | | | |
| The first pin | 0.39 s | 0.10: a trip and a commit across zones | As the final pin | | |
| Updating summaries | 0.17 s | 0.01 | | | |
| The search | 7.74 s | All that is left: 9.6 s | An audit in it: 0.03; 0.08; 0.18 s | A shard's part took 4 ms, of which under 1 computing | Hedges, which began late by design |
| The final pin, beside the search | 0.61 s | 0.10 | 0.10; 0.18; 0.70 s | A shard's commit took 78 ms, nearly all of it the way between zones | A slow leader: the hedge began at 0.33 s, and took 0.37 |
| Late drops and the final audit | 0.41 s | 0.05: nine shards of 5 ms on a core | 0.04; 0.19; 0.27 s | A shard took 41 ms: 5 computing, and the rest waiting for its core | A busy machine: 10 ms of work took 304 |
| Waiting for the helpers' bounds | 0.56 s | 0 | | They were searching | |
| Publishing and the reply | 0.47 s | 0.15: two commits and a copy | | | |
| **A small batch** | 152 ms; the slowest 1% 1.2 s | About 90: to the leader, and its commit | | | Not traced |

So 2.2 s of a plan are not its own search, against a limit of 0.4. In the first run they were 4.2 s. More time buys little: ten minutes on sixteen threads have proved 1.047.
A warm plan is within 0.005 of that, and **the hard cases are now the cold ones.**

At rest, with only 463 drops a second, a data machine is a third busy. Heartbeats take 7.5% of its core, other calls 5%, and the kernel and the tunnel most of the rest.

## What was mended

- [Relays, probes and gossip](../bugs/relays-at-fifteen-hundred-nodes.md), and moves during a backfill.
- [Direct calls, and hedges of the tail](direct-calls.md).
- [The order of a cold plan's fetches](fetching-in-order.md), [the last step](last-step-at-scale.md) and [the rim's drops](rim-drops.md). The radius fell from 37.06 km to 36.8, and the bound rose from 34.83 to 35.0. These landed together, so the fleet does not tell them apart.

## What stands in the way

| Miss | Measured cause | What we would try |
|---|---|---|
| The first plans | Their sites were already good, at 36.7 km. The bound was 32.3 to 32.9, since its bitmaps and nets took 4.7 to 6.9 s to make from cold shards, and no helper proved discs with what was left. No planner rehearsed until the backfill was nearly over: in each survey about ten leaders of 1,200 did not answer in 8 s | Let a shard make its summaries when it is sealed or merged, unasked |
| A window, the first time | The same, for the sites too | The same for the last twelve months |
| A cover under a capacity | 18.6 s of summarising and searching. No planner had yet rehearsed rules, which follows up to six plain rehearsals, and a zone had just come back | Fetch counted cells earlier |
| The peak | The data machines were 81% busy: virtual threads 22%, the compiler 12%, the kernel 22% and the host 10%. Applying batches and replication took under 5%. The senders were half idle. So it is calls between nodes, in code that is cold; which calls, we did not profile | Count a small batch's calls and connections, above all to a leaf's ancestors |
| 8,489 takeovers, mostly in the backfill | A full core misses heartbeats for over a second | Not traced further |
| The status under load | It waits for the busiest machines, and takes their silence for an outage | |

## Wrong guesses

- That verifying would limit the run to five plans. [Ordering each chunk once](verifying-in-blocks.md) made a further plan cost about 5 s.
- That the page cache would decide. Waiting for the disk was under 1% in every phase.
- That a slow machine was stuck in a loop. Its profile was ordinary work, at a third of the speed.

## Cost

The first run held its machines for 54 minutes, four more than planned, and took 494 core-hours. The second held them for 46 minutes, about four of them idle by our mistake, and took 419: 913 in all.
