# Merging on integer keys

Merges took 40% of a backfill's processor time ([ingestion-cost.md](ingestion-cost.md)). Offset-value coding still read coordinates whenever two levels were equal, on a branch that cannot be predicted.

Each leaf's places now get Morton keys in one loop, from the first binary digit in which the merged boxes differ. A match is then arithmetic on two longs, and the level between neighbours is a count of leading zeros.
A prototype gathered and sorted the places with equal keys, which has no bound if one outlier widens the box. Here a tie is settled inside its match, on the coordinates.
Keys begin with the signs, so the one `LoserTree` serves every space, dates, removals and exports.

Processor nanoseconds a drop, the best of six rounds, for runs of 65,536 on a busy machine:

| Workload | 8 runs, before | After | 32 runs, before | After |
|---|---|---|---|---|
| courier-dense | 90 | 56 | 125 | 57 |
| courier | 92 | 53 | 120 | 56 |
| uniform-4d | 136 | 81 | 170 | 89 |

**The whole backfill gains about a tenth, and stays far from 20 million drops a second.** `depot generate courier-dense --points 400000000 --partitions 96 --url URL` on a new cluster of 16 nodes, on 32 quiet cores, alternately:

| | Million drops a second | Processor seconds of the merging threads |
|---|---|---|
| Before | 6.5 (the host was busy), 9.5, 10.1 | 261, 219, 218 |
| After | 9.9, 10.7, 10.8 | 148, 136, 136 |

Of the 1,100 processor seconds that remain, the 16 JVMs' compilers take 270, the groups' own threads over 300, the carriers of virtual threads 165, replication 85 and the collector 77.
Not tried: sorting a batch once, and logging the packed segment; and compiling less.
