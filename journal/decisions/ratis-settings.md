# Ratis: transport, settings and footprint

> Our own transport, with a stream for each follower

**Problem.** A node may host 150 groups, must need a secret on every port, must elect a new leader within 4 s, and should idle under 150 MiB.
Our first version on Ratis idled at 192 MiB with three groups and peaked at 1,292.

Figures are from `lab/run replication`: three processes of replication alone, on 16 cores of a shared 32-core machine at a
load average of 14 to 120, with one disk. Rates swing severalfold with that load average, so they show no more than an order of magnitude.

## Our own gRPC service

Ratis's gRPC transport can't carry a secret without TLS, and opens its client and administration protocols. We needed calls
of our own for the restart gate anyway. So Ratis gets ours through its transport interface: one port, one check of the secret, and a
`LogSender` that sends one batch and waits for the reply. There is no pipelining, so a group moves at most 1 MiB a round trip:
about 20 MiB/s at 50 ms. Ratis's transport was not measured beside it; an earlier trial got 75 to 97 MiB/s from it.

gRPC backs off for up to two minutes after a failure, so a connection that fails is dropped and dialled afresh.

| Appends as | Idle node of a real cluster, 25 s old | 64 B, one at a time | 8 KiB, 64 in flight |
|---|---|---|---|
| A call each | 8.3% of a core (1.5 of it compiling) | 260, 228, 160 /s | 6,108, 4,423, 5,435 /s |
| **One stream for each follower** | 5.7% (1.1 compiling) | 332, 379, 258 /s | 4,879, 6,113, 5,447 /s |

The rates are from alternating runs; the idle figures from one run each, of a node with three partitions and the catalog.

## Election timeouts

A follower looks at the clock once a timeout, so it can take two to miss its leader. Timeouts of 1 to 2 s gave up to 3.8 s in
the trial, too near the 4 s allowed. We use 0.8 to 1.2 s, with a heartbeat every 0.4 s. No traffic below caused an election.

| Until every group has a leader | Killed | Paused |
|---|---|---|
| 3 groups, 16 trials of each | 0.9 to 1.9 s | 0.8 to 1.4 s |
| 150 groups, 2 trials of each, load average 70 | 1.9, 2.6 s | 1.9, **4.7 s** |

## Memory

| Three groups | Idle | Peak under 1 MB entries | Rate |
|---|---|---|---|
| First version, `-Xmx1536m` | 192 MiB | 1,292 MiB | 135 MiB/s |
| One Netty arena, no Ratis metrics, `-Xmx160m` | 122 to 128 MiB | 313 to 328 MiB | 49 to 128 MiB/s |

We guessed that the peak was Ratis's cache. The live heap was under 30 MB: the serial collector fills its whole limit before a full
collection (see [the node's footprint](node-footprint.md)). Of the idle figure, 68 MiB were native buffers, most of them gRPC's arenas,
two for each core.

What bounds the rest:

- A leader takes 8 MiB and 1,024 commands a group, and an eighth of the heap for all groups. Beyond that it says "overloaded".
- Ratis caches about two log files a group, so their size is the heap's share: 128 KiB to 4 MiB.
- It also keeps each unapplied entry of a follower, and each file that it replays after a start. `RatisStateMachineAdapter` strips the first.
  `RatisInternals` releases the second by reflection. Both are from reading its source.
- A checkpoint comes every 16 MiB of log, or after 1 MiB and 20 s.

**150 groups** work, but are heavy: 432 MiB, 879 threads and 20 to 23% of a core when idle (46% while compiling; all before the
streams), and 1,161 MiB under 1 MB entries with `-Xmx600m`. Each group has a write buffer as large as the largest entry and about
six threads, one of which wakes ten times a second. Heartbeats were about half of the processor time. They have since been
[sent together, and the timeouts made to stretch](idle-and-starved.md); `RatisInternals` has the private parts of Ratis that this needs.
