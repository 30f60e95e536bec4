# An independent tester aimed at shards and streams

> Reading found four bugs at the seams; random runs against an exact model found none

The tester worked on a561ef79, from the manual, with unchanged nodes on four cores of a crowded machine. It read the code for each place that takes shard 0 for the partition, or a count for a content, and tried those first.

| Find | Trigger | Control |
|---|---|---|
| [A stream confirmed an unsaved row](../bugs/stream-after-a-purge.md) | A purge, and a row that left the source | 409 without the purge |
| [A saved batch was told that it was not](../bugs/saved-below-shard-0.md) | A later allowed area | Held without the split |
| [The old backup command left out batch ids](../bugs/old-backup-of-a-split-partition.md) | Running it; seen once, with its cause in 0.3.0's code | None was run |
| [A backup held half an erasure](../bugs/half-an-erasure-in-a-backup.md) | An aimed pause | Held without the half. With the fix, 0 cuts of 248 |

## Random runs

One operator sends batches and loads, closes, resumes, retracts, erases, expires, splits, plans, purges, backs up and restores, on five nodes with shards of 64 kB. After each step the export must equal a model. Four Python streams restart beside it, and each row must count once.

| Seed | Steps | With | Result |
|---|---|---|---|
| 1 | 69 | | Held |
| 2 | 60 | A restore from the store, and a purge | Held |
| 3 | 61 | 17 faults: kills of one, two and all nodes, pauses, drains, old and empty disks | Held |
| 4 | 189 | A rolling upgrade from 452109c1, a purge and a restore | Held |
| 5 | 88 | Ten backups of both kinds beside changes, each restored and followed by sending again | Every export held. At the last restore an empty load was open, where the model had it closed. That was [the script's mistake](../bugs/two-doubts-of-checkers.md) |
| 6 | 10 | Both, on the mended code; four faults | Held until it was stopped, for lack of cores |

## Other runs

| Run | Result |
|---|---|
| Twelve splits under writes, each with a fault in its first 1.6 s (seed 1) | Every split ended, and every id kept its answer |
| Nine restores, killed with nodes at random moments, and resumed or abandoned (seeds 1 and 2) | Five were cut short. Each partition was empty or whole, and every batch counted once |
| A purge during a drain and a split, and a search of every disk and the store (seed 1) | No removed place. Only open loads' hashes stayed, as documented |
| Loads of 700,000 rows by racing commands, through removals and a restore | Held |
| With the fixes, a backup of a split partition with the catalog down, and then a replica too | Whole, and marked as unchecked |
| All three disks from before a split, with a store | Missing until accepted; then every batch counted once |
| Two such disks, or one beside an empty one (three runs) | The children wait for an operator, as after two empty disks. The remedy was not tried |

## Leads

- Half an erasure could pass from a stored backup into files. [That is mended](../bugs/half-an-erasure-through-two-backups.md).
- The Java sender was run only by `StreamsIT`, and never in turn with Python's on one stream.
- A stream's refusal names a row of its batch, and not its offset.
- Once a saved row has left the source, a stream can go on only by skipping its range. The receipt's last offset would let it pass that batch.
- A split partition lists its restore from files as "0 of 0 rows" if shard 0 is empty, and a node's problems call shard 1 `partition-100000`.
