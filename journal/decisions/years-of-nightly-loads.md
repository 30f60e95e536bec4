# Years of nightly loads and plans

> Ended loads live in a mapped file, a quiet log is checkpointed, and a purge examines sixteen plans at a time

## The problems

A stress test of 0.3.0 found three things that grew with history. With 600 partitions on three nodes, the heap refused every load after about 670 nights. A start took 129 s after 1,095 nights of 30 partitions. A purge took 0.19 s for each archived plan, under traffic.

## Loads on the heap

| Option | Result |
|---|---|
| A warning from 80% | No fix |
| Encoded loads on the heap | About 150 bytes each, so a limit after twelve years |
| Loads in the runs, as receipts are | Runs are ordered by hash, and a listing by id. It would change every backup's format |
| **A mapped scratch file, written anew for every 64 that end** | 16 bytes of heap each, for the offset, the start of the hash and the days. No stored byte changes |

After 1,095 nights a shard counts under 200 records against the heap, where it counted 2,190. The limit of 131,072 records in a partition stays, since old logs were applied under it: 179 years.
An opening of 0.3.0 is compared with every load's fingerprints, which would decode the whole file for each entry of an old log. So such an opening brings them all back to the heap, until one of another kind comes.

## The start

Three nodes, 30 partitions, all killed; one run each, on a machine with a load average of 84 and then 170.

| Nights | Seconds until `healthy` | Processor seconds of each node |
|---|---|---|
| 0 | 17 | 16 to 21 |
| 1,095 | 38 | 29 to 33 |

That is without the change below, and one node was being profiled. These loads have no fingerprints, which 0.4.0 no longer stores; we did not measure how much of the 129 s was theirs.

**A wrong guess.** We thought that a log of under 1 MiB was never checkpointed, and held years. But each entry counts for 1 kB more, so it holds a thousand entries at most. That is still 0.4 s of processor for each partition, or four minutes for 600.
So ten minutes after a checkpoint, about a hundred entries are now enough for the next. The same after 20 s would have made a busy partition of small batches checkpoint several times as often. The gain is computed, not measured.

## The purge

Whether a plan shows a removed place may depend on the sites that earlier plans had. Sixteen are examined as if those before them showed none, and are accepted in order; if one shows a new site, the rest are examined again. The command says how many are left.

**No gain was shown.** With 200 small plans and no traffic, three purges took 13.8 to 14.5 s, and three of 0.3.0 12.2 to 14.3 s, on a crowded machine: the waits for checkpoints hide the plans. The stress test's 1,720 plans under traffic were not run again.
