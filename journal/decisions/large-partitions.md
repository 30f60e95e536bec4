# Large and uneven partitions

The largest of 600 regions will hold 1.9 billion drops, and the median 56 million. Three things broke first: readers waited 90 s for the rewriting after one erasure among 600 million, every query read whole files
that were not cached, and placement counted replicas.

The figures are single runs on a busy shared machine. Those of the store are for 600 million courier drops in 13 runs, 2.6 GB, in one process with no network.

## Reading through removals

An erasure clips the older runs to the outside of its polygons, as a question's area does. A retraction may take only some of a place's drops, on some of its days. We expected to need a reader that subtracts.
Instead its places are hidden too, and what remains at them is merged into one small segment on the heap. That serves counts, weights, dates and restored batches with no new kind of reader.

| After | Until the version can be read |
|---|---|
| Erasing one drop | 6 to 9 ms |
| Retracting 16,000 drops of the oldest run, searching all of them for each place | 9.3 and 10.3 s |
| The same, narrowing them on the way down the tree | 3.8 s |
| Any later read | 1 ms |

A retracted drop keeps its path in the tree on the heap, so above 16,384 readers still wait for the merge. A reader that subtracted lazily would lift that limit; it was not built.
A merge that nobody waits for now yields to plans like any other, until 64 more runs have piled up behind it.

A month's days were found by walking the unclipped tree from its start, which each page of an export would have repeated. `RankCursor` descends instead.

## Read-ahead

With nothing cached, on a disk that reads 8 MiB ahead at 1 GB/s:

| Query | With read-ahead | With `MADV_RANDOM` |
|---|---|---|
| Counting audit | 2,574 MB, 2.8 s | 86 MB, 2.8 s |
| Net | 2,581 MB, 2.6 s | 340 MB, **11.1 s** |
| Hulls | 2,435 MB, 2.4 s | 53 MB, 1.7 s |
| Bitmap | 2,139 MB, 2.2 s | 302 MB, **8.6 s** |

So read-ahead is the quicker way to warm a cache that can hold the files, and it stays on until they cannot. After that it would read everything for every query, whereas the pages that queries need stay cached.
Runs of 64 MiB or more are therefore mapped twice, and merges keep the first mapping. We evicted the files, and did not limit memory: two billion drops in 4 GiB have not been run.

## Placement

A partition weighs one, and one more for each 128 MiB, so small clusters are placed as before. The catalog's leader asks the nodes for the sizes. Keeping them in the map would have changed its epoch, on every node, as drops arrive.
A new leader repairs at once, but evens nothing out until it has every size, or it would undo its predecessor's work.

Each choice scanned all the nodes, with several look-ups by name for each. We expected to need an index by load. Numbering machines and zones once was enough, and keeps the same order of preference. With 4,000 nodes in three zones:

| | Release 0.1.0 | Now |
|---|---|---|
| First placement of 1,000 partitions; of 4,000 | 5.5 s; 56 s | 0.8 s; 0.9 s |
| A round after losing a zone | 2.1 to 2.8 s, for 32 moves | 0.2 s, for 333 |

Sealing a large partition into a chain of shards was not built.
