# Bytes and nanoseconds a drop

> A loser tree, and merges at a ratio of seven

**Problem.** A backfill should reach 8 million drops a second on 32 cores with three replicas, which leaves 1.3 µs a drop on each replica
for everything. A drop may take 8 bytes of disk, or 2 when addresses repeat.

All figures are from a shared 32-core machine, one run each unless a range is given. `lab/run store` fills one partition on one thread.

**Disk**, in bytes a drop, with receipts:

| Workload | Drops in the partition | While batches come | Once quiet |
|---|---|---|---|
| courier | 12.8 million | 5.30 | 4.93 |
| courier | 1.3 million | 5.72 | 5.41 |
| courier, in batches of 25 | 6.4 million | 7.44 | 6.98 |
| courier-mixed | 10.4 million | 6.31 | 6.03 |
| courier-repeat | 12.8 million | 0.50 | 0.11 |
| uniform-4d (32 bytes of random doubles) | 3.1 million | 27.73 | 27.03 |

A whole cluster's directory, logs and checkpoints included, held 14.1 bytes a drop on each replica as a backfill of 150 million ended, and 6.9 some
40 s later. A checkpoint's hard links keep merged files alive, so a replica asks for a new one when its merging is done.

**Time.** We expected the sort to dominate, and a merge to cost 40 ns a drop. The sort and the write cost 125 ns, and each merge 170: a heap of
cursors compares coordinates about six times a drop, and Z-order on doubles is not cheap. A loser tree that remembers the grid level at which each
place first differs from the one that beat it (offset-value coding) decides most matches on two integers, and hands the writer the level that it needs anyway.

Nanoseconds a drop spent merging, over a whole ingestion of 12.8 million in batches of 65,536:

| A run is merged when the newer ones outweigh it | Runs at the end | Heap | Loser tree |
|---|---|---|---|
| 3 times | 6 | 468 | 330 |
| **7 times** | 13 | 361 | 242–248 |
| 15 times | 26 | 248 | 166 |

Each run slows reads ([versions-under-compaction.md](versions-under-compaction.md)), so we took the middle ratio, and after 20 s without a flush merge until each run is
twice the rest. That is one more pass, about 125 ns a drop, so for a second after any pin or read
a node's merges work only a tenth of the time. Stopping them outright would let fifty planners stop them for good.

Runs are not synced when written, since the log holds their batches until a checkpoint does, so a short-lived one need never reach the disk.
The log carries seven-decimal coordinates as 32-bit integers, which halves it.

**The whole path.** 16 nodes, 96 partitions and the generator, on 16 cores shared with other work (load average 66 to 102): 150 million drops at
**4.7 million a second**, cold start included. The nodes spent 360 s of processor, or 2.4 µs a drop over three replicas; 77 s of that was the JIT compiler, about 105 s the groups' own threads, which apply,
56 s merging and 29 s collecting garbage. That suggested 8 million on 32 free cores; it was 5.3 to 7.5.

**Reaching 8 million.** In a profile of a billion's backfill, merges took 40% of the nodes' time, first sorts 15%, the compiler 12% and the collector 8%. Writing a leaf turned each coordinate into its
decimal twice, and ran small loops over the axes. `LeafPacker` does it once, for the same bytes: a sort and write fell from 86-89 ns a drop to 70-71, and a merge from 122-123 to 105-107 (the best of 25 rounds, twice).
The rest was the JVM. Single runs on the quiet machine, 100 million drops, in this order; the machine itself varies by a tenth:

| Data nodes | Seconds | Of processor, in the optimising compiler | In the collector |
|---|---|---|---|
| As they were | 15.5 | 40 | 34 |
| Compiling sooner | 13.4 | 38 | 20 |
| No speculation | 14.3 | 49 | 20 |
| A young generation that may grow from 12 MiB to 64 | 12.1 | 39 | 12 |
| All three | 12.2 | 47 | 13 |
| Sooner, growing, one more compiler thread, and smaller units of compilation | 11.0 | 24 | 12 |

We took the growth, up to 48 MiB, and the smaller units. A node with 18 replicas then holds about 400 MiB after a backfill rather than 360, and had not given it back 45 s later. Compiling sooner would cost
every idle node memory. A backfill now runs at 7.4 to 9.6 million drops a second on 100 million, and 9.0 to 11.3 on a billion. Finding the level at which two places first differ is still a tenth of it; unrolling that changed little.

**Small batches** (`lab/run small-batches`, 6 nodes, 24 partitions) cost the nodes about 1.3 ms each, spread thinly over hand-offs between threads; the store's share
is 20 µs. Running the JDK client's callbacks on its own selector thread took the client from 0.56 to 0.32 ms a batch. Sparing the leader two hand-offs made no
difference that we could see through the noise.

| Drops a second | Load average, 16 cores | p50 ms | p99 ms |
|---|---|---|---|
| 25,000 | 64 to 93 | 5.2 | 28 |
| 25,000 | over 100 | 48 | 224 |
| 50,000 | 123 | 1,559 | 3,254 |
| 50,000 | 197 | 24,591 | 27,431 |
| 100,000 | 93 | 12,296 | 15,165 |
| 100,000 | 170 | 2,819 | 4,136 |

No batch failed, but beyond the first row these measure a starved machine. The goal of 50 ms at 100,000 needs about seven free cores, and is not yet shown.
