# A replica's copy is streamed

> A window of pieces that grows while they come quickly; old versions are left out only while writes wait

## The problem

After the loss of a machine and a zone, a partition's one survivor takes no write until a newcomer has copied it. Across zones 40 to 60 ms apart, 977 MB took 81 s: one piece of 1 MiB for each round trip, or 14 MB/s. Only 240 MB of that were live runs.

## The pieces

| Option | |
|---|---|
| A streaming call | A second way to copy, beside the one that nodes of the last release use |
| More turns for every copy | On a slow link the calls would outlast their timeout together, and the copy would never end |
| Pieces written where they belong, in any order | A file's length would no longer say where to resume |
| **A window for each copy, written in order** | Chosen. It grows by one with each piece that comes within half a second, up to 12, and otherwise halves |

Pieces beyond a copy's first take turns from a pool of their own, for which nobody waits. So no copy can hold another up, and a node has 18 MB in flight at most. The connection's window for replies was 4 MB, and is now 32.
The source still finds its own damage: its running hash reads ahead to a piece that has overtaken others.

One file of 240 MB between two replicas in one process, through a relay with a round trip of 50 ms, on a crowded machine. The runs alternate. The time is from the start of the copy until the replica runs, so it includes the sync and the check.

| Window | Seconds | MB/s |
|---|---|---|
| 1, as before | 15.4, 14.1, 13.8 | 16 to 17 |
| Up to 12 | 2.6, 2.3, 2.2 | 92 to 109 |

Twelve pieces allow 250 MB/s on that link. The window's growth, the sync and the second reading are serial, and were not timed apart. A real link also needs the kernel's TCP buffers to hold a round trip, and none was tried.

## The runs

A copy that leaves out the runs of pinned versions cannot serve those versions. If every copy did, three moves in a row would end a running plan, or a verification.
So only a copy for which writes wait leaves them out; its source keeps them. The receiver rewrites the store's manifest, so the checkpoint is whole for any release. In the run of 81 s that would have been a quarter of the bytes; this gain was not measured by itself.
