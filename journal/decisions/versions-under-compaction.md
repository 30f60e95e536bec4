# Old versions must not hold compaction back

> Merges mostly ignore pins, and one file serves many versions

**Problem.** A plan reads each partition at exactly its pinned version, for seconds or hours, and `depot verify --url` reads
it again later. Merging two runs erases every version between them. Fifty planners pin every second, so the obvious
ways to keep those versions pile up runs, and runs cost a reader. A first plan over 50 million courier drops in 8 partitions,
queried on one thread (`lab/run run-count`, four runs after a first to warm up, on a busy 32-core machine):

| Equal runs in a partition | 1 | 4 | 16 | 64 |
|---|---|---|---|---|
| Seconds | 0.30–0.35 | 0.53–0.59 | 1.38–1.60 | 2.29–2.49 |

**Options.** Only the last was built. The table above ruled out the second.
- *A version on every drop.* One structure serves all versions, but counts at a place and the boxes of the tree are then
  wrong for all but the newest, and audits lose their pruning.
- *Never merge across a pin.* No garbage, but every reader pays for every pin that is alive: hundreds of runs.
- *Flush at each pin, and keep the old runs.* Readers pay nothing, but fifty pins a second are fifty files a second, and any
  limit on files is reached in seconds.
- *Keep the old runs, and let one file serve many pins.*

**Choice.** Merges ignore pins. A merged run's inputs stay on disk for as long as some pin needs them, and a reader takes the
longest runs that end at or before its version. Small batches wait in a memtable on the heap, which can be cut at any batch.
If a version inside the memtable is pinned when it is flushed, the run also keeps its drops in order of arrival, and so serves
*every* version inside it. Pins are therefore counted by flushes (16,384 drops or 1,024 batches), not by planners.

One partition with 257,000 batches of 25 drops, pinned and read after every 16th, which is 50 pins a second at the hottest
partition's share of 100,000 drops a second (`lab/run store --batch 25 --pin-every 16 --points 500000000`): no read saw
more than 19 segments, a pin with its read took 0.9 ms, and old versions held 72 MB beside 48 MB of live runs (119 MB after
the last merge).

**One exception.** A plan straight after a backfill pins a version that the last large merge then crosses, by a few small batches, and every drop is on disk twice for 15 minutes. On a billion drops
that had been pinned halfway, we saw 10 bytes a drop as the backfill ended, and still 8 some minutes later. So a merge leaves out its newest runs if they are at most an eighth of it and a pin comes before them. Readers then read a run or two more.
Two later backfills of a billion, each with three plans after it, came to 5.5 and 5.7.

**What is kept.** The 256 pins used most lately; a read renews its pin. By arithmetic they reach back about three minutes on the
hottest partition at that peak rate, and weeks on an average one at 40 million drops a day. A pin unused for 15 minutes also goes, but only
while old versions take more than 4 MiB and an eighth of the partition. Pins are entries of the log and part of a checkpoint,
so every replica has them, also after a restart or a copy. A renewal is local: a search that outlasts these limits and then loses
the replica that it was reading loses that partition until its final cut, which is always fresh.

**Snapshot handles.** A run is unmapped when its last holder releases it, so a reader outlives a merge, a repair and even the store. Leaving
that to the garbage collector would be simpler, but an old generation that is rarely collected would hold deleted files' disk.

**A wrong guess: repair by runs.** We designed an exchange of single runs between replicas, and dropped it unbuilt. Replicas merge at different
moments, so their files cover different versions, and a damaged table of ids stops the very thread that would have to catch up.
A replica that finds damage, on a read, a merge or the scrub, instead takes a peer's checkpoint, as one with an empty disk does.
Files that happen to be equal are not fetched; at worst it copies the whole partition.
