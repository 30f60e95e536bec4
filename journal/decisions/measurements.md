# Measurements up to release 0.1.0

> Every benchmark run, commit by commit, with its goal

Every figure here was **measured**, except those under [Estimates](#estimates). The commands verify each of depot's plans against drops made again
from the seed. [The glossary](../../docs/reference/glossary.md) defines the terms. The factors that searches reach, over more seeds and workloads, are in [the journal](cluster-factors.md).

## One machine

Unless it says otherwise: a 32-core AMD EPYC virtual machine that ran nothing else, 16 nodes, 96 partitions, courier drops, k = 2,000, and 463 drops a second arriving
meanwhile. A *first plan* is `--seconds 0 --fresh` over HTTP. Every run is listed, here or in [runs.csv](measurements/runs.csv). The host has other tenants, which took up to 9% of a run's processor time.

```sh
lab/run first-plan --drops 1000000000 --seconds 0    # four minutes, and 30 GB of disk
lab/peers/duckdb 1000000000 SEED
lab/peers/spark 100000000 SEED
```

| Figure | Goal | Measured | |
|---|---|---|---|
| A cluster's very first plan, straight after a backfill of a billion | 0.5 s | 0.44, 0.53 and 0.63 s | **missed** in two runs of three |
| Its second, and one after a day's drops | 0.5 s | 0.40 and 0.45 s; 0.37 and 0.41 s | met |
| The very first, over that on 100 million | 1.5 | 1.09 by the medians; 1.57 for the worst over the best | met |
| The first after every node was killed, on a billion | 5 s | 1.05 and 1.21 s, once the nodes were up, which took 8.5 and 11.6 s | met, if the start is not counted |
| Against DuckDB, on a billion | 10 times faster | 9.0 and 7.5 times for the very first plan; 11.7 and 10.6 for the second | **missed** for the very first |
| Against Spark, on 100 million | 30 times faster | 116 times, one run | met |
| A cold first plan's bytes, of 16 for each of a billion drops | 2% | 0.009%; a ten-second plan after it moves 0.18% | met |
| Summary bytes after one more day, of a cold first plan's | 10% | 1.3% and 6.3% on a billion. With ten-second searches, 9.6% on 100 million | met |
| Backfill of a billion, acknowledged drops a second | 8 million | 11.3, 10.5 and 9.0 million | met |
| The same for 100 million, which is mostly a cold start | 8 million | 9.6, 9.3, 8.7 and 7.4 million | **missed** in one run of four |
| Disk bytes a drop on each replica, logs and all, on a billion | 8 | 5.5 and 5.7, a minute or two after the backfill; about 10 as an earlier one ended | met |
| The same on 100 million, under a minute after | 8 | 11.9 | **missed** at this size |
| The same for courier-repeat, a minute after (`lab/run at-rest`) | 2 | 3.1 on 100 million and 14 busy cores; not measured on a billion | **missed** at this size |

These are of commit `a1e6175`; the very first plan [has since become slower](#the-main-benchmark-across-the-work-on-safety-and-the-redesign). One run of each size is of `9b2adbe`, a little earlier: those of 0.63 and 0.56 s, of 6.3% and of 9.6%. Their waits include about 0.1 s of the measuring client's own start.

### The main benchmark, beside the baseline

`lab/run benchmark`, alternately, with the same three new seeds: 100 million drops, a first plan, and then one of ten seconds. Between the two commits came all the other questions, the map, the formats and TLS.

| | [Baseline](baseline.md) | `7a24e97` |
|---|---|---|
| Factor at ten seconds | 1.0984, 1.0971, 1.0955 | 1.0880, 1.0899, 1.0879 |
| The very first plan, s | 1.69, 2.09, 1.53 | 0.47, 0.44, 0.43 |
| Backfill, million drops a second | 5.8, 6.4, 7.7 | 9.1, 8.6, 9.8 |

### The main benchmark, across the work on safety and the redesign

`lab/run benchmark`, alternately, in two sets of three runs, with no drops in new places. `dee3afd` has the repairs to recovery, loads and the redesign.
`35e012c` also has solid discs and hulls. The host's other tenants were busier during the second set.

| | `8e57a56` | `dee3afd` | `8e57a56` again | `35e012c` |
|---|---|---|---|---|
| Factor at ten seconds | 1.0871, 1.0921, 1.0898 | 1.0932, 1.0887, 1.0933 | 1.0936, 1.0928, 1.0914 | 1.0935, 1.0868, 1.0873 |
| The wait for that plan, s | 10.00, 9.93, 9.94 | 9.96, 9.96, 10.53 | 10.09, 9.96, 9.95 | **10.31, 10.60, 10.22** |
| The very first plan, s | 0.47, 0.53, 0.49 | **0.64, 0.62, 0.63** | 0.53, 0.47, 0.48 | **0.73, 0.69, 0.68** |
| Backfill, million drops a second | 7.1, 8.2, 8.5 | 8.3, 8.2, 8.4 | 5.4, 7.3, 7.9 | 5.8, 7.1, 7.8 |

The very first plan is about 0.2 s slower than it was, and the ten-second plan ends later. [One repair](first-plan.md) lies between the two sets, and did not help here.

The same against `9542519`, which has zones, fencing, removals, sampled distances and an AOT cache. Only its traffic has drops in new places.

| | `8e57a56` | `9542519` |
|---|---|---|
| Factor at ten seconds | 1.0877, 1.0924, 1.0884 | 1.0850, 1.0855, 1.0913 |
| The wait for that plan, s | 9.95, 9.93, 9.94 | 9.77, 9.83, 9.71 |
| The very first plan, s | 0.47, 0.46, 0.50 | **0.59, 0.74, 0.53** |
| Backfill, million drops a second | 5.9, 7.4, 7.5 | 6.6, 6.9, 8.3 |

### The main benchmark, across the fixes to correctness

`lab/run benchmark --seed 70105`, alternately, three times each, with every plan verified. `73fb36a` has most of [the fixes](../README.md#bugs). No cost shows beyond the spread between runs.

| | `80a66a9` | `73fb36a` |
|---|---|---|
| Factor at ten seconds | 1.0885, 1.0860, 1.0818 | 1.0835, 1.0861, 1.0877 |
| The wait for that plan, s | 9.79, 9.79, 9.80 | 9.72, 9.84, 9.84 |
| The very first plan, s | 0.94, 0.52, 0.61 | 0.48, 0.48, 0.53 |
| Backfill, million drops a second | 6.4, 7.5, 6.9 | 6.9, 6.4, 7.0 |

The same with `--seed 70205`, after format level 4. The median run took 2% more processor time. The host was busy during the last run of `32bc601`.

| | `80a66a9` | `32bc601` |
|---|---|---|
| Factor at ten seconds | 1.0877, 1.0867, 1.0900 | 1.0879, 1.0857, 1.0944 |
| The wait for that plan, s | 9.68, 9.78, 9.83 | 9.78, 9.76, 9.85 |
| The very first plan, s | 0.57, 0.50, 0.68 | 0.64, 0.63, 0.53 |
| Backfill, million drops a second | 6.5, 7.0, 7.5 | 7.1, 6.8, 5.0 |

And with `--seed 70305`, once the API's port [pooled no buffers](../bugs/shared-buffers.md). The median backfill was a quarter slower, though the ranges overlap, and the median run took 10% more processor time.

| | `80a66a9` | `0a87f2d` |
|---|---|---|
| Factor at ten seconds | 1.0909, 1.0934, 1.0902 | 1.0911, 1.0906, 1.0929 |
| The wait for that plan, s | 9.81, 9.72, 9.73 | 9.79, 9.80, 9.66 |
| The very first plan, s | 0.46, 0.70, 0.43 | 0.38, 0.38, 0.42 |
| Backfill, million drops a second | 5.5, 7.8, 7.7 | 5.9, 5.7, 7.1 |

### Other workloads

`lab/run reach --threads 16 --traffic 463` at `489232f`, once each on the quiet machine, with new places. The plans are fresh, and all were verified.

| Workload | Goal | A cluster's very first ten-second plan | The next ones |
|---|---|---|---|
| courier-dense, 667 million | 1.06; at 2 s, 1.10 | 1.071 | 1.056; at 2 s, 1.088 |
| courier-mixed, 100 million | 1.10 | 1.108 | 1.087, 1.086 |
| uniform-2d, 100 million | 1.045 | 1.048 | 1.044 |
| uniform-3d, 10 million | 1.19 | 1.223 | **1.198** |
| uniform-4d, 10 million | 1.25 | 1.455 | **1.288** |

### At full density

```sh
lab/run reach --workload courier-dense --drops 667000000 --threads 8 --traffic 463 10 10
```

Two fresh ten-second plans on each new cluster, alternately, three runs of each commit. At `b6bb334` drops also fell in new places; at `dee3afd` they did not.

| | `dee3afd` | `b6bb334` |
|---|---|---|
| The cluster's very first plan: factor | 1.126, 1.176, 1.131 | 1.142, 1.171, 1.112 |
| The second, with summaries remembered: factor | 1.122, 1.137, 1.131 | **1.074, 1.073, 1.071** |
| Its radius, km | 37.21, 37.59, 37.38 | 36.81, 36.80, 36.87 |
| Its bound, km | 33.15, 33.07, 33.06 | 34.28, 34.29, 34.43 |
| Verifying it on 32 cores, with the drops made again, s | 18, 18, 20 | 38, 36, 37 |

The goal for the second plan is 1.065, with a radius of 36.85 km. None of those very first plans used solid discs. At `da3518a` they do. One run on 21 cores, with 8 threads, traffic and new places, every plan verified:

| Plan, in order | Goal | Factor | Radius, km | Wait, s |
|---|---|---|---|---|
| The cluster's very first, 10 s | | 1.0616 | 36.71 | 9.83 |
| Two more, fresh | 1.065, and 36.85 km | 1.0603, 1.0610 | **36.86**, 36.84 | 9.73, 9.74 |
| Warm, a day after such a plan | 1.055 after a ten-minute plan, moving under 100 sites | **1.0606**, moving **111** | 37.06 | 9.76 |
| Fresh, 1 s | 1.20, and 38 km | 1.1363 | 37.55 | 1.07 |

With 16 threads on the quiet machine, at `489232f`, a ten-minute plan proved **1.0468**: 36.60 km over 34.96. A warm one of ten seconds, a day with new places later, proved 1.0595 and moved 105 sites, which misses both of its goals. Each ran once, and was verified. On ten busy cores they gave 1.059 to 1.063 on a settled cluster, and in one process
1.047 with the processor time of a minute on 16 threads: see [the journal](finding-discs.md#the-factor-against-time), which also has the summaries' cost.

### The first plan, across commits

100 million drops. The last two columns ran alternately, with the same three seeds and the same client; the [baseline](baseline.md) is from its own day.

| | Baseline | `0bd27ad` | `a1e6175` |
|---|---|---|---|
| The very first plan, s | 1.64, 1.60, 1.57 | 0.62, 0.61, 0.46 | 0.50, 0.47, 0.40 |
| The second, s | | 0.35, 0.26, 0.25 | 0.44, 0.37, 0.33 |
| Its radius, km | | 47.1, 48.4, 47.9 | 46.1, 46.1, 46.6 |
| Its factor | 1.99 to 2.07 | 1.97, 2.04, 2.01 | 1.93, 1.94, 1.96 |
| Backfill, million drops a second | 5.5, 7.4, 7.3 | 5.3, 6.9, 7.5 | 7.4, 8.7, 9.6 |

The second plan has become **slower**, by about 0.09 s. Of that, 0.04 s buys the smaller radius, and 0.02 s is a trip that checks that the remembered net's batches still exist.

### Other systems

The same machine and seeds, ingestion apart. Neither of the others proves a bound, replicates anything or takes in drops meanwhile.

| Drops | | Seconds | Radius, km |
|---|---|---|---|
| 1 billion | DuckDB: a 5 km grid, farthest-first, and a radius pass | 5.43, 4.96, 4.73 | 51.1, 51.5, 51.5 |
| | depot, the very first plan and the second | 0.53 and 0.40; 0.63 and 0.45 | 48.1 |
| 100 million | DuckDB | 0.84, 0.58, 0.56 | 50.6, 51.5, 50.4 |
| | Spark: two rounds, k points from each partition | 65.6 | 53.4 |
| | depot | 0.56 and 0.34 | 45.9 |

The ratios above are against DuckDB's best run. It has all the drops in memory, uses our farthest-first, and measures only the cells that may hold the farthest drop. Spark ran in local mode
with its smallest coreset, which is its fastest; a larger one would lower its radius. Its first round used 1,830 s of processor, five times what it takes on three threads elsewhere, so it is probably short of memory bandwidth.

### Against drops, partitions and dimension

One dot for each run; `lab/plot` draws them from [runs.csv](measurements/runs.csv).

![Wait and factor against drops](measurements/drops.svg)

The next two are single runs on 20 million drops: courier drops first, then uniform ones. So short a backfill probably ends before the nodes have warmed up, and the very first plan is slower than on 100 million.

![Wait and factor against partitions](measurements/partitions.svg)

Partitions cost time through the pin, 53 ms for 24 and 502 ms for 384 in cold JVMs, and leave the factor at 1.07.

![Wait and factor against dimension](measurements/axes.svg)

In three and four dimensions a first plan needs repairs, which fetch 37 and 51 MB of nets. The rows of runs.csv with 14 cores ran while other work overloaded them about tenfold; they are up to four times slower, and are in no plot.

### The planner's memory

`lab/run planner-memory --workload courier-mixed --drops 20000000 --seconds 5`, on 14 busy cores: the peak resident MiB of a node that only plans. In this workload every partition sends nearly every cell.

| Partitions | 24 | 96 | 384 |
|---|---|---|---|
| After a first plan | 276, 245, 320 | 372, 323 | 268, 350, 385 |
| After a five-second plan | 583, 594, 966 | 630, 690 | 745, 673, 605 |

Sixteen times the partitions change it by less than runs differ: the planner merges at most 16 responses, each within one budget of cells. One more run with 96 was lost when the machine ran out of memory for another reason.

### What limits each figure

Milliseconds of a cluster's very first plan, in the runs of `a1e6175`:

| Drops | Pin | Net | First sites | Counting audit | Turn, publication and HTTP |
|---|---|---|---|---|---|
| 100 million | 85 to 96 | 57 to 72 | 82 to 90 | 75 to 113 | 101 to 133 |
| 1 billion | 53, 54 | 62, 80 | 63, 129 | 112, 196 | 87, 133 |

- **The first plan.** Only the counting audit grows with the drops, as their square root, and with the number of runs, which is greatest just after a backfill: once they were merged it took 101 ms even in cold JVMs.
  The pin is *quicker* on a billion, since the longer backfill has had Raft's code compiled. See [the journal](first-plan.md).
- **A restart** is sixteen JVMs starting at once, the [restart gate](restart-gate.md), and elections.
- **Bytes** depend on the size of the net, which depends on k and not on the number of drops: 0.7 MB for a first plan, and 0.6 MB for its counting audit. A first plan takes a remembered net as it is.
- **Backfill** is limited by the processor, since each of three replicas sorts, packs and merges every drop: see [the journal](ingestion-cost.md).
- **Disk** is about 5 bytes a drop in merged runs. Each replica also has a few MiB of log, and keeps for 15 minutes the old runs of a version that was pinned during the backfill. On 100 million drops,
  a replica's own drops are only 5 MB.

## Steady state

Most of these ran on *busy* cores: 14 that other work shared, at a load average of 50 to 250. Each is one run unless several are listed. The journal has the reasons, for
[idle nodes](idle-and-starved.md) and for [floods](overload.md).

### A hot partition

`lab/run overload --trials 6 --warm-up 50 --seconds 5 -k 100 --drops 200000 --cores A B B`, on two cores of a busy machine: the leader has one, and its followers, the planner and the client share the other.
Batches have 20 drops. The capacity is the higher of two closed loops of 64 batches, before and after the flood. The flood is ten times that rate, on at most 3,000 connections.

| Six trials | Goal | Best | Worst | |
|---|---|---|---|---|
| Capacity, batches a second | | 4,036 | 2,901 | |
| Saved in the flood, of the capacity | 80% | 124% | 86% | It was 10 and 11% |
| The same beside a plan | | 100% | 62% | |
| A saved batch's wait, p99 | | 0.16 s | 0.88 s | |
| A refusal's wait, p50 | at once | 1.5 s | 1.5 s | **missed** |
| The plan's lateness; none was refused | | 0.8 s | 2.4 s | It was 2.5 and 10.4 s |

Over 100% is possible because the leader then has 256 batches under way, and sends more in each append. Held refusals fill the client's connections, so about four fifths of the flood is never sent.
[The journal](overload.md#a-hot-partition) says why one core cannot refuse it all, and has the worse cases.

### Small batches

`lab/run peak` at `7a24e97`, once, on the quiet machine: 16 nodes, 96 partitions and 100 million drops, with the traffic generator on the same cores. The traffic takes 30 s to reach
its rate. No write failed, and every plan was verified. **The goal, a p99 of 50 ms beside a plan, is missed in two plans of three.** The processor is nearly full, and the plans suffer too.

| 100,000 drops a second | Batches saved a second | p50 | p99 | Worst | The plan |
|---|---|---|---|---|---|
| Alone, twice | 3,922 | 19, 12 ms | 81, 43 ms | 165, 74 ms | |
| Beside each of three ten-second plans | 3,922 | 14, 10, 8 ms | **85, 158**, 45 ms | 0.21, 1.67, 0.11 s | 1.195, 1.139 and 1.151, in 10.6 to 10.7 s |
| Ten times the traffic: 17,503 answers of 429, and 5 of 503 | 5,707 | 9.8 s | 21 s | 26 s | 1.176, in 10.6 s |
| The ten seconds after that flood | 4,691 | 9 ms | 2.2 s | 4.7 s | |
| The next ten | 3,922 | 5 ms | 24 ms | 99 ms | |

Before [takeovers](#lateness-under-faults), with a node killed at that rate (`lab/run failover --nodes 16 --partitions 96`, three kills), the longest writes took 2.39, 2.80 and 3.06 s, against a goal of 4, and the plans were 0.7 to 1.0 s late.

At `9542519`, in one run whose first lines were lost, the p99 beside the last two plans was 48 and 45 ms. The three factors were 1.141, 1.125 and 1.113, which still misses the goal of costing 0.02. Those plans came 0.7 to 1.0 s late, and the run was stopped before it verified them.

Two earlier runs collapsed, and their plans were refused. They started at the full rate on cold JVMs, before nodes refused a flood early; such a start has not been tried again on the quiet machine.
A smaller run, on busy cores, was
`lab/run peak --nodes 8 --partitions 48 --drops 10000000 --traffic 30000`, which takes 30 s to reach its rate. No write failed, and every plan was verified.

| 30,000 drops a second | Batches saved a second | p50 | p99 | Worst |
|---|---|---|---|---|
| Alone, twice | 1,177 | 5, 4 ms | 19, 15 ms | 37, 162 ms |
| Beside each of three plans | 1,177 | 6 ms | **82, 56**, 39 ms | 175, 204, 204 ms |
| Ten times the traffic | 4,207 | 5.9 s | 18 s | 27 s |
| The ten seconds after that flood | 1,941 | 5 ms | 3.7 s | 5.4 s |
| The next ten | 1,176 | 4 ms | 17 ms | 109 ms |

The flood got 40,749 answers of 429 and 9 of 503, and a ten-second plan asked during it came after 10.6 s. An earlier run lost writes to the client's two-minute timeout when the whole machine ran out of memory.
Three that started at the full rate, on cold JVMs and saturated cores, took about a minute to clear their backlog. The limit is the processor: about 3 ms a batch over three replicas.

A frozen node, also before takeovers: `lab/run failover --faults data-frozen --trials 8 --seconds 5 --traffic 2000 --drops 3000000`, 8 nodes on busy cores.

| Of 8 freezes | Goal | Median | Worst | |
|---|---|---|---|---|
| The longest write | 4 s | 2.92 s | 4.08 s | **missed** once |
| The plan's lateness, which was 0.70 s with no fault | 5 s | 3.38 s | 5.01 s | **missed** once |

### Fifty planners

`lab/run crowd` on the quiet machine. The plans of the larger run were not all verified: it was stopped during that.

| | Goal | 30 million drops, an earlier commit | 100 million |
|---|---|---|---|
| The nightly factor worsens by | 0.02 | 0.008 | 0.0165 |
| Reads: median and worst | none starves | 17 and 133 ms, of 1,183 | 23 and 175 ms, of 1,177 |
| One-second what-ifs: median and worst | none starves | 0.99 and 1.29 s, of 15 | 1.11 and 2.98 s, of 23 |

At `9542519`, in one run with every plan verified, 21 what-ifs were at worst 0.42 s late, and the nightly factor worsened by 0.007. Their factors were 1.54 on average and 1.97 at worst. In the runs above,
the what-ifs' factors were 1.58 on average and 2.09 at worst, so some got no more than a first plan. Plans then took turns to publish, and the slowest what-if waited 0.8 s for its own.
With reservations, [a smaller run](ending-on-time.md) had what-ifs 0.68 s late at worst, against a goal of 1 s. One long plan was 0.87 s late, which **misses** the goal of 0.3 s; time has since been set aside for its repair.

### An idle node

| Replicas on a node | When | Share of a core (goal: 5%) | Before |
|---|---|---|---|
| 3, busy cores | A minute after ingestion and a plan | 2.9% and 4.2%, in two runs | 5.1% with one or two, fresh |
| 9, in the 200 nodes below | 20 s after ingestion | 4.7%; 5.2% on an earlier commit | |
| 18, busy cores | A minute after starting | **5.9%**, of which 0.9 is compiling | 10.2%, after ingestion |

With 150 replicas it was not measured again. Half a minute after a backfill of 40 million drops and a plan, six data nodes of three replicas held 137 to 148 MiB, mapped files apart,
but for 157 in the one that the client was pointed at. The goal is 150; before the last change they held 185 to 242.

### 200 nodes on one machine

`lab/run at-rest --nodes 200 --partitions 600`, on all 32 cores of the busy machine. It ran to its end once, and every plan was verified.
Like every run here with more nodes than cores, it had the JVM's second compiler, which `depot up` [now turns off](../../docs/operate/install.md#on-one-machine) for such clusters.

| | |
|---|---|
| Forming | 59 s |
| Ingesting 100 million drops | 2.4 million a second |
| Memory of a node at rest, mapped files apart | 149 MiB |
| First plans | 1.81 and 1.45 s, of which the pin took about 1 s |
| A ten-second plan | Factor 1.108, after 11.0 s: it leaves too little time for so slow a pin |

At `489232f`, with an AOT cache, they formed, ingested as fast and planned again, but less well: first plans in 2.2 and 3.5 s, and **1.153** after 10.5 s. An idle node used 3.0% of a core and 174 MiB.

Three runs of earlier commits failed. One had not formed in three minutes; two formed in 195 and 224 s, and of those one ran out of threads and one was stopped as it began to ingest.

## Separate machines

Virtual machines of one core and 4 GiB, with three data nodes each. Three of them are larger and also run a planner and the catalog; the planner that answers has **8 cores**.
Their processors differ by up to a factor of two, a round trip takes 2 to 4 ms, and the network runs through tunnels that use the machines' own cores.
Each machine ran [one command](../../lab/fleet/README.md) and then generated its own partition. 463 drops a second arrived during all plans. The machines then verified every plan
below, together, against drops made again from the seed. Each size ran **once**, with one seed.

### Twelve billion drops on 1,000 machines

Commit `134502d`: 1,000 partitions, and 3,010 data nodes, of which 3,000 held one replica each.

| Figure | Goal | Measured | |
|---|---|---|---|
| From its command until a machine is ready | | 24 s at the median, 31 s at worst | |
| Backfill | 20 minutes | 67 s on the slowest machine: about 180 million drops a second in all | met |
| First plan | 3 s | **1.18 s** for the cluster's very first, then 0.69 and 0.68 s | met |
| Factor at ten seconds, worst of five | 1.12 | 1.1234, 1.1162, 1.1197, 1.1193, and **1.1469** in the run that lost a machine, which took 11.6 s | **missed** by 0.027; by 0.003 without the loss |
| Two warm plans after that one | | 1.1183 and 1.1140 | |
| Small batches meanwhile | | 18 to 20 ms at the median, p99 63 to 69 ms, 175 ms at worst, but for one to a partition that was lost | |
| An idle data node | 5% of a core | 1.3% on average and 3.1% at worst; 118 MiB of private memory, 143 at worst | met |
| Disk bytes a drop on each replica, logs and all | 8 | 4.8 | met |

Then we destroyed ten more machines, as nearly at once as we could: within 34 s. Two partitions, 35 and 991, lost two replicas each.

| Asked, in order | Answer |
|---|---|
| 10 s, partial allowed; the first machines go | Complete, factor 1.1195, in 10.6 s |
| 0 s | Refused after 10.0 s, naming partition 35 |
| 0 s, partial allowed | Partial without 35, in 9.5 s |
| 10 s, partial allowed; the last machine has gone | Partial without 35 and 991, factor 1.1434, in 12.4 s |

Every other partition had three copies again 67 s after the first loss, of which 30 s are the wait before a node is replaced. Partitions 35 and 991 each
still had one, and waited for [an operator](../../docs/operate/failures.md).

### Thirty machines in three zones

Twenty-seven data nodes of one core and three planners of eight, in zones 40, 50 and 60 ms apart, with 27 partitions, no TLS and no AOT cache. The client is in one zone, and sends 463 drops a second
and new places. The machines' speeds may differ by up to a factor of two. A fault lasts 3 s, unless it says otherwise; *killed* is a loss of power. No write failed and no plan was refused.

At `5550050`, on 27 million courier drops, with three-second plans one after another. All 155 plans were verified.

| Fault | Faults; plans | Longest write, s (goal: 1.5) | Plan late, median and worst, s (goal: 1.5; planner: 2) | Factors above 1.2 |
|---|---|---|---|---|
| None | 0; 3 | 0.58 | 0.29, 0.49 | |
| A data node frozen | 20; 38 | 1.12 | 0.35, 1.30 | **1.46, 1.47, 1.47** |
| A data node killed | 18; 58 | 1.12 | 0.32, 1.08 | **1.21, 1.24, 1.49** |
| A planner, which is also a member of the catalog, killed or frozen | 14; 40 | 0.27 | 0.41, 1.87 | **1.24, 1.35, 1.60, 1.95** |
| A zone cut off for 22 s | 1; 12 | **2.94** | 0.4, **2.20** | **1.64** |

Forty-five more plans with no fault, which were not verified, gave 1.097 to 1.141. [The journal](quick-failover.md#on-thirty-machines) traces the four factors near 1.47.

At `da3518a`, on 667 million courier-dense drops, which took 98 s to ingest. These are single plans, in this order, and all were verified:

| Plan | Factor | Wait, s |
|---|---|---|
| The very first, with no search | 1.974 | 2.42 |
| The first of ten seconds, which fetched the summaries | **1.162** | 10.28 |
| Three more, fresh | 1.0632, 1.0587, 1.0590 | 9.97, 10.27, 10.27 |
| With a data node of the planner's zone frozen, or killed for 4 s | 1.0658, 1.0593, 1.0585, 1.0603 | 10.80, 10.05, 10.25, 10.55 |
| With the planner killed halfway; the next, on its successor | **1.0844**; 1.0717 | 11.81; 10.46 |
| Fresh, 60 s | 1.0502 | 59.33 |
| Warm, 10 s, straight after that one, moving 20 sites | 1.0486 | 10.62 |
| Fresh, 2 s; 1 s | **1.117; 1.984** | 2.65; 1.48 |

Across zones the pins, audits and publication take about 1.2 s of a plan, so one second leaves no time to search.

### As the cluster grows

Courier, 12 million drops to a machine. The two smaller runs are of earlier commits, whose searches were a little weaker and whose heartbeats cost more.

| Machines | 10 | 100 | 1,000 |
|---|---|---|---|
| The very first plan, and the next two, s | 1.06, 0.35, 0.22 | 1.04, 0.32, 0.30 | 1.18, 0.69, 0.68 |
| Factor at ten seconds | 1.098, 1.106 | 1.122 to 1.136, five runs | 1.116 to 1.147, five runs |
| Its radius, km | 36.2 to 36.4 | 37.3 to 37.6 | 37.1 to 37.9 |
| A data node's sockets, median and most | 10, 16 | 10, 25 | 10, 28 |
| The first planner at rest, with its share of the catalog: sockets, and % of a core | | 33, 6.0 | 35, 5.3 |
| Its peak resident memory, MiB | 1,358 | 1,172 | 1,006 |

![Wait and factor against the number of data nodes](measurements/nodes.svg)

So neither a node's connections, nor the catalog's traffic at rest, nor the planner's memory grows with the cluster. Over the whole run, forming and plans included, the catalog's leader answered 37,560 calls: about twelve for each node.

### Three billion drops that every partition spans

100 machines and 100 partitions, commit `ec83d62`.

| | courier-mixed | uniform-4d |
|---|---|---|
| Backfill, on the slowest machine | 180 s | 360 s |
| Factor at 60 s; the goals are 1.15 and 1.5 | 1.1005: met | 1.449, and then 1.510: **missed** by 0.01 in the second |
| A first plan, after those | 0.67 s | 11.1 s |
| The planner's peak resident memory; the goal is 8 GiB | 1.6 GiB | 2.3 GiB |

The second 4-D plan proved only 0.0919, against the first's 0.0965. The [likely cause](billions-in-four-dimensions.md) was changed afterwards, and tried on a model but not on these machines.

### What limits each figure

- **The first plan** is three or four trips through a tree three levels deep, of 0.1 to 0.25 s each.
- **The factor** rises with the density of the drops, and not with the machines: the outskirts of the towns fill in, so a plan must cover whole discs. On 1.2 billion drops even 40 s reached only 36.8 km.
  The planner also has half the threads of the one-machine runs, and an audit sends 33 kB of sites to each of 1,000 leaders, so a search gets ten to twenty of them.
- **A lost machine** falls silent, so each node that waits for it takes half a second to give it up, and the final pin may wait for an election. That run had about two thirds of the others' audits, and its last step
  took 1.7 s. We infer that its search ended before its constraint generation had converged, and have no trace that shows it: on 100 machines, and in the first run of the larger loss, a loss cost nothing.

[The journal](many-machines.md) has what broke on the way.

## Weak cases

The figures behind the README's [known limits](../../docs/reference/limits.md#known-limits). Those for [the full size](#twelve-billion-drops-on-1000-machines) and for [the peak rate](#small-batches) are above.

| Case | Measured | Runs |
|---|---|---|
| A plan of one second | A factor of 1.20 to 1.29, and much worse on a cluster that has not planned before | [Journal](cluster-factors.md) |
| A cluster's first ten-second plan, where every partition spans the whole country | 1.11 to 1.13 | [Journal](cluster-factors.md) |
| A warm plan of one second | Up to 1% worse than a fresh one of ten | [Journal](cluster-factors.md) |
| More new places during one search than it has spare sites (4 for k = 2,000; none below k = 300) | The next fresh plan recovers, but this one can be several per cent worse, and 25% after a whole new region | [Journal](new-places.md) |
| A warm plan just after a day's new areas | On sparse drops it moves most sites. On dense ones it moves about 5%, and its factor is about 0.01 above the earlier plan's. At one second its factor is over 1.1 | [Journal](warm-plans.md) |
| Sites at drops, in four dimensions | About a tenth worse than sites anywhere | [Journal](sites-at-drops.md) |

### Lateness under faults

The goals are a stall of at most 1 s, and a plan at most 1 s late, or 1.5 s if its planner failed; across zones, half a second more. These are from `lab/run failover` with six nodes on four busy cores,
three-second plans and 1,000 drops a second. No write failed. [The journal](quick-failover.md) has each fault, and traces the misses.

| Worst, in s | Longest write | Plan late | Across zones 40 to 80 ms apart: write; plan |
|---|---|---|---|
| No fault | 0.18 | 0.54 | 0.14; 1.08 |
| A data node or the catalog's leader killed, 10 trials | 0.63 | 0.92 | 1.15; 1.06, of 3 |
| Frozen, 10 trials | 0.78 | **1.24** | 0.95; **1.62**, of 6 |
| Its syncs take 2 s, 10 trials | **1.61** | **1.21** | 1.13; **2.12**, of 6 |
| The planner killed or frozen, 10 trials | 0.68 | 1.41 | |

[Larger runs](fault-suite.md#one-machine-killed) date from before takeovers, and have not been repeated:

| | Writes: p50 / p99 / worst | Plan late: p50 / worst |
|---|---|---|
| 100,000 drops a second on six machines, 5 power cuts | 4 ms / 34 ms / 2.55 s | 0.35 / 0.37 s |
| The same, 5 freezes | 4 ms / 2.54 s / 2.90 s | 0.40 / 3.76 s |
| 20,000 a second on one machine, 12 kills | 9 ms / 2.18 s / 3.62 s | 0.87 / 2.22 s |
| The same, 12 freezes | 3 ms / 2.84 s / 2.98 s | 2.23 / **5.60 s** |

After a restart beside a node that had been dead for 3 s, writes resumed in 3.4 s at the median and **6.5 s** at worst, against a goal of 3 s: [20 trials](fencing.md#measured), with five nodes on four cores.
On the quiet machine, with an AOT cache, ten trials took 0.9 to 2.7 s; that run was stopped before it checked the saved drops.

With [several faults in a row](independent-check.md#extended-and-on-separate-machines), plans came up to 36 s late, and refusals up to 47 s after their `seconds`. Both are now meant to [end at 10 s](one-deadline.md). One run of the independent check since has seen a refusal after 14 s, which we have not traced.

With its planner killed or frozen, a ten-second plan was 0.3 to 1.0 s late in [eight small trials](standby-planner.md), against a goal of 1.5 s. Its factor was worse by up to 0.026, which **misses** the goal of 0.01.

## The main benchmark, against release 0.1.0

`lab/run benchmark`, with the two builds run alternately on a machine that ran nothing else.

| Seed | Build | Factor at ten seconds | The very first plan, s |
|---|---|---|---|
| 80108 | f974dc70 | 1.0929, 1.0915, 1.0964, 1.0878 | 0.43 to 0.71 |
| | With the seams, before weights | 1.0876, 1.0885, 1.0916, 1.0887 | 0.54 to 0.62 |
| 80109 | f974dc70 | 1.0880, 1.0868, 1.0874, 1.0911 | 0.41 to 0.54 |
| | With weights and shorter trips | 1.0841, 1.0839, 1.0864, 1.0819 | 0.44 to 0.59 |

No change aimed at the factor, and four runs do not show a gain. One of the newer plans took 10.04 s; the older took 9.61 to 9.82 s on that seed.

## The manual's figures before release 0.3.0

On one machine:

`lab/run reach --workload courier-dense --drops 667000000 --threads 24 --traffic 463 10 10 10:kill 1`, three runs of release 0.1.0. These drops are as hard to cover as the courier's 12 billion.

| | Runs |
|---|---|
| Factor of the cluster's first ten-second plan | 1.073, 1.077, 1.059 |
| The second | 1.055, 1.054, 1.055 |
| With a node killed | 1.057, 1.059, 1.058 |
| At one second | 1.228, 1.546, 1.189 |
| Verifying a ten-second plan | 30 to 47 s |
| Backfill, million drops a second | 10.8, 11.8, 11.6 |

On a cluster with eight threads, two runs, all verified: `lab/run reach --workload courier-dense --drops 667000000 --threads 8 --traffic 463 45:pause 10 2 1`.

| | 10 s, the cluster's first plan | 2 s | 1 s |
|---|---|---|---|
| Factor | 1.058, 1.065 | 1.086, 1.082 | 1.136, 1.111 |
| The wait, s | 9.07, 9.11 | 1.97, 1.90 | 0.97, 1.04 |

In three zones: 99 machines, in zones 40 to 60 ms apart, with TLS and the AOT cache. They were ready in 65 s, and took 198 s to ingest 667 million courier-dense drops; the median machine took 72 s. This is one run. Apart from the command's, all 31 plans were verified from the seed, in 314 s for the shares on 96 machines and two minutes for the joins.

| Plans, in order | Factor | Wait, s |
|---|---|---|
| No seconds, 30 s after the backfill | 1.94 | 1.45 |
| The first of ten seconds. The planners had rehearsed while the last machine filled | 1.064 | 9.9 |
| The next twelve | 1.057 to 1.061 | 9.7 to 10.2, and once 10.6 |
| Three of no seconds | 1.97 | 0.9 to 1.1 |
| Three of two seconds; one of one | 1.097 to 1.108; 1.22 | 2.0 to 2.1; 1.2 |
| `depot plan --url`, ten seconds, until its files are written. Not verified | | 11.8 |
| Three of ten seconds, with a machine killed in each | 1.058 to 1.061 | 10.1 to 10.2 |
| The planner is killed after five seconds; after seven | 1.093; 1.109 | 10.5; 10.8 |
| The plan after each of those | 1.065; 1.064 | 10.3; 10.4 |
| `--capacity 2x`, 60 s | Refused | 69.8 |
| `--cover 99.9%`, 60 s | 1.141 | 59.9 |
| A machine is destroyed meanwhile | 1.060 | 10.3 |
| Two while a zone is cut off as well; the plan after | Refused; 1.58 | 20; 11.2 |
| After a power cut, with five machines away | Refused for the 170 s that we waited | |

Until the zone was cut off, small batches took about 115 ms at the median, and up to 495 ms at the 99th percentile. [The journal](one-core-machines.md) has the causes of the refusals.

## Estimates

Everything here is **extrapolated**, from the run on 1,000 machines, to the 56 billion drops expected in three years on the same machines.

| | 12 billion, measured | 56 billion | How |
|---|---|---|---|
| Backfill | 67 s | 6 to 7 minutes | In proportion, and one more round of merges |
| Disk on each machine | 0.17 GB | 0.8 GB | In proportion. It still fits in memory, beside three nodes |
| First plan | 0.7 to 1.2 s | 0.9 to 1.5 s | Only the counting audit grows, as the square root of the drops: from about 0.2 to at most 0.45 s |
| Factor at ten seconds, nothing lost | 1.116 to 1.123 | 1.12 to 1.14 | The radius was no larger on 12 billion than on 1.2, though with a better search; slower audits would be fewer |
| Verifying one plan, on all machines | 7 s | half a minute | In proportion |

On 100 machines, partitions of 30 million drops were measured, which is half of the mean at 56 billion. In four dimensions none of this holds: a counting audit there takes
[1.5 s for 30 million drops on one core](billions-in-four-dimensions.md).

## The manual's figures on separate machines before the full run

### Five planners

[These steps](../../lab/fleet/README.md) on 30 data machines and five planners, in zones 40 to 60 ms apart, with TLS and 120 million dated courier-dense drops. All plans were verified from the seed.
[The journal](rehearsing-the-full-run.md) also has runs with 667 million.

| Plans | Factor | Wait, s |
|---|---|---|
| Ten seconds, four times, once all planners have rehearsed | 1.064 to 1.067 | 9.4 to 10.4 |
| A machine is killed; the planner is killed | 1.067; 1.065 | 9.6 |
| The last twelve months; 99% under `2x`, unrehearsed | 1.145; 1.68 | 8.5; 12.2 |
| No seconds | 1.94 | 1.05 |
| Two beside 10,000 drops a second, the second as a zone is cut off | 1.076, 1.077 | 15.2, 14.3 |
| After a power cut with two machines away, and a first plan 77 s after the start: the next of ten seconds | 1.50 | 11.1 |

Small batches took 124 ms at the median, and 0.35 s at the 99th percentile. At 10,000 drops a second, with the zone away for half the time, all were saved, with a p99 of 24 s.

### Three zones

Release 0.3.0 on 99 machines, three of which plan, in zones 40 to 60 ms apart, with TLS and the AOT cache. They were ready in 71 s, and took 166 s to ingest 667 million courier-dense drops.
The first 24 of 53 plans were verified from the seed; the rest could not be, since an overloaded sender left batches of unknown fate. The first planner, which made 39, had only half of its processor time.
[An earlier run](measurements.md#the-manuals-figures-before-release-030) with no such machine proved 1.057 to 1.064.

| Plans | Factor | Wait, s |
|---|---|---|
| Ten seconds: the cluster's first | 1.116 | 10.5 |
| The next nine | 1.074 to 1.086 | 9.4 to 11.7 |
| Five while a zone is cut off; three after its return | 1.078 to 1.085; 1.071 to 1.088 | 9.6 to 11.2 |
| Nine while a machine loses power, and then a zone is cut off | 1.062 to 1.071 | 9.5 to 11.2 |
| The planner is killed after about five seconds | 1.113 | 12.5 |
| Four on the second planner | 1.063 to 1.077 | 9.3 to 10.4 |
| Two seconds; one; none | 1.15 to 1.54; 1.20 to 1.59; 1.93 to 1.96 | 2.4 to 4.0; 1.8 to 2.7; 1.7 to 2.2 |
| `--cover 99.9%` or `--capacity 2x`, ten seconds | All four refused | 19.8 |
| After a power cut with five machines away, and a first plan 90 s after the start: the next of ten seconds; two more | 1.53; 1.08 | 17 for the first |

The median of the 32 plans of ten seconds before the power cut is 1.077. Small batches took about 120 ms at the median, and 0.6 to 1.0 s at the 99th percentile. The longest write beside a fault took 5.8 s, and 79 s after the power cut.
One Java sender saved 2,000 drops a second with a p99 of 2.6 s, and almost nothing when it offered 10,000.

### Twelve billion drops†

1,000 machines in one zone, with 1,000 partitions and no TLS, before the search had solid discs and hulls. The 56 billion that are expected in three years have never run.

| | |
|---|---|
| Until every machine was ready | 31 s |
| Backfill | 67 s, or 180 million drops a second |
| The very first plan; the next two | 1.18 s; 0.69 and 0.68 s |
| Factor at ten seconds, four runs; with a machine lost | 1.116 to 1.123; 1.147, after 11.6 s |
| Small batches meanwhile | 20 ms at the median, and a p99 of 69 ms |

Neither a node's connections, nor the catalog's traffic at rest, nor the planner's memory grew from 10 machines to 1,000.
