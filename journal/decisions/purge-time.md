# A purge waits only for what may still happen

**The problem.** The independent check's scenario `removals`, seed 4802, failed with no fault: under traffic, `depot purge --wait 40` exited 1, and another purge took 45 s.
Most of [a purge](purge-by-area.md) was fixed waiting: 6 s of quiet after the open requests, twice if a withdrawn plan might have heirs; 10 s until old checkpoints went; and a poll every 2 s.

## Options

Three processes and four partitions on four cores of a machine with a load average near 100. One client asked for two-second plans from an erased address, without pause.
The rows are single purges on one cluster, in this order. The first and the sixth show how much the cluster sped up meanwhile, so the gains in between are too large by up to 9 s, the later ones most.

| Changes | Seconds |
|---|---|
| The three that were kept, on a new cluster | 23.0 |
| None | 35.9 |
| Only: a replica trims at a purge's request, unless it serves a copy or a live follower lacks the entries | 25.7 |
| Only: the wait for a request ends once it has its plan or is closed | 25.6 |
| Only: a poll every 0.5 s | 29.6 |
| Those three | 13.6 |
| Those, and four of the catalog's padding entries at once | 12.7 |

The last is within the noise, and was not kept. On new clusters, the builds before and after took 25.8 and 17.7 s at rest, and 34.7 and 20.8 s with that client.
The partitions now forget their places before the catalog's log is padded, so that their checkpoints overlap it. That was not measured alone.

## What replaced the quiet

The quiet had three jobs, and each now has its own condition in `RequestWait`.

- **A request that has ended may still be published,** or show on another planner. The catalog takes no plan for one that has a plan or is closed, so the purge asks it. Any other still gets its 6 s.
- **A request may begin and end between two watches.** Each planner reports such jobs, from `UnpublishedJobs`, until 6 s after their threads end. A process that is younger than that says so, and is awaited.
- **A request may be on its way to a planner when the purge begins.** Those 6 s stay, but once, and the first examination counts towards them.

A barrier in the catalog, which refuses cuts that began before it, was rejected on paper. It covers neither a request that changes planner nor one that is not yet placed, costs every plan in flight its cut, and adds to the stored state.
