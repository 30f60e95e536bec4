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
