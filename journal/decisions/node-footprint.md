# A node's footprint

> The serial collector, one Netty arena, and a trimmed heap

**Problem.** Machines of 4 GiB run several nodes each, so a data node with three replicas should idle under 150 MiB and stay
under 350 MiB under traffic, apart from mapped files. The first whole node idled at 231 to 241 MiB.

All figures are from 16 cores of a shared 32-core machine at a load average between 10 and 100, one run each, for two to five nodes that
hold three partitions **and** the catalog. "Private" leaves out mapped files, which here are mostly the JVM's own.

| Idle, about 40 s after starting | Resident MiB | Private MiB |
|---|---|---|
| Serial collector, 16 MiB young generation | 231 to 241 | 204 to 214 |
| One Netty arena, with small chunks | 160 to 177 | 133 to 150 |
| ... and C1 alone | 148 | 124 |
| ... or C2 alone | 146 to 148 | 119 to 121 |
| ... or both compilers, and a tenfold threshold for C1 | 152 to 155 | 125 to 128 |
| ... and an archive of the classes (AppCDS) | 153 to 157 | 93 to 97 |
| **Both compilers, the threshold, 12 MiB young, no TLS stack, a collection when quiet** | **142 to 143** | **115 to 116** |
| The same after two and a half minutes, in two runs | 145 to 163 | 114 to 130 |

So the target is met apart from mapped files, and only just missed with them once the code for heartbeats has been compiled. Native
memory tracking showed where the first 70 MiB were: Netty keeps a chunk for each thread that ever wrote. What is left is mostly
classes: 9,000 of them, in 40 MiB of metaspace and 8 of symbols, against 14 MiB of live heap.

**Both compilers stay.** C1 alone is the smallest, but audits, sorting and digests run on data nodes. C2 alone would leave the
first plan after a restart to the interpreter. Neither was timed. **The archive was left out:** it would save 30 MiB a node where
many share a machine, but not the resident figure, and it costs each build a training run and six seconds. [An AOT cache](aot-cache.md) came later, for the time to start, and the threshold went.

**A wrong guess: that the serial collector grows only with what is live**, so that a generous `-Xmx` would be free. In JDK 25
it fills the whole limit before a full collection. A tight limit would kill a node that is given 150 replicas, so `HeapTrimmer`
asks for a collection whenever the garbage passes 80 MiB or the live size.

| Backfilling 40 million drops into 6 nodes, then a plan | Peak private MiB | Pauses, of 21 to 29 s of CPU | Longest |
|---|---|---|---|
| **12 MiB young generation** | 242 to 277 | 1.8 to 2.9 s | 270 ms |
| 48 MiB | 243 to 287 | 0.6 to 0.8 s | 91 ms |

The larger young generation is clearly faster, and never given back: it would add 36 MiB to an idle node. So it now starts at 12 MiB
and [grows with the heap](ingestion-cost.md). Half a minute after ingestion a node was still at 168 to 187 MiB
private, so the idle figure holds for a fresh node and not for one that has just worked.

**Planners** use G1 and half the machine's memory, up to 16 GiB. With G1's own choice of 32 MiB regions one idled at 378 to 422 MiB; with
2 MiB regions and the collection when quiet, at 169 to 190. It peaked near 1 GiB during that plan.

**Not met then** (see [what followed](idle-and-starved.md)): an idle node used 5.7% of a core in its first minute (6 to 8% before [appends became streams](ratis-settings.md)), in the compilers and
in Raft's heartbeats. With 150 replicas, as in `depot up --nodes 12 --partitions 600`, a data node has 930
threads and 460 to 490 MiB, and used half a core while replicas were moving.
