# Weights and counts of drops

A batch was bare `Points` from the parsers to the store. `--count-column` repeated each row, so 3,228 rows that stood for 665 million drops took
40 s to plan and 181 s to verify, and a drop could carry nothing else. `Drops` now holds rows with optional counts and weights. The same file takes
2.6 s and 1.9 s (one run each, on four cores of a busy machine). `ingest` still sends one drop to a row, because the receipts and hashes of
earlier loads are of those rows.

## Choices

| Question | Choice | What was rejected, and why |
|---|---|---|
| The number | Whole thousandths in a long | Sums of doubles depend on the order of merging, so replicas and the verifier would disagree, and a retraction would leave a residue |
| A fourth decimal | A bad row | Rounding makes "exact" false in silence. The errors of doubles and floats are forgiven, as Parquet's `FLOAT` cannot hold 12.3 |
| What a place keeps | Its count and its total | A list of weights grows with every drop. Totals add and subtract, which is all that merges, retractions and questions need. A backup shares the total evenly |
| Where | A column of the leaf, and a total in each record | A second segment whose counts are thousandths needs no new format, but repeats every coordinate and every traversal. It was not built |
| A weight beside a count | The row's total | A weight for each drop would not read back an export or `sites.csv` |
| Overflow | 400 billion to a partition, refused in the log | 20,000 partitions of that fit a long. With a limit only on a drop, one batch could make every later plan fail |
| A load's default id | Of the places alone | With the weights in it, an old file that is sent again with `--weight-column` would count twice |
| A load's hash | Half of the places, half of the weights | One hash of both cannot tell "other weights" from "other rows", and a second field changes the manifest in logs, checkpoints and backups |
| The audit's reply | A flag on a finding whose weight is not its count | A new query would have to be chosen before the planner knows whether any partition has weights |

Every layer drops weights that are all 1. So plain drops keep their bytes with no switch for the format level: a batch with weights is refused below
level 5, and nothing else can produce a new format.

## Traps

- A log entry holds a mebibyte, which a block of doubles already fills. A block that weights make larger is halved.
- After a conflict, a batch is read again as release 0.1 read it. That reading has no weights, so it would have answered "saved" to a plain batch
  that was sent again with them. It is skipped when weights are named.
- The limit on a partition's weight must not depend on a replica's runs. Their sum is only a bound; near the limit, the exact weight is found by clipping.
- A restored receipt is vouched for only by its sender. A retraction that would leave weight without drops is refused, since no merge could apply it.
- `weight` is a plan's own column only if the plan has weights. Otherwise a depot's column of that name would have been renamed in older plans.

## Room for days

| Layer | Today | With days |
|---|---|---|
| `Drops` | Counts and weights, null if they say nothing | A third such array |
| Batch | Format 2: the coordinates, then a column tagged `W` | A column tagged `D`, of width 2, with or without `W`. A halved block has 256 KiB to spare |
| Load's hash | The second half covers weights that are not 1 | It covers days too, so the default id stays, and a file sent again with dates is refused |
| Segment | Version 2 has four bits for columns in its trailer, and uses one | One bit for a column of days, in the segments of months; one for a directory of those segments before the all-time tree. The run's footer gives only the length of it all, and does not change |
| Arrivals | Weights follow the coordinates if the segment has them | Days follow if it has months |
| Backup, export | The header names the columns | A column `day` |

Readers refuse a tag, a bit or a header that they do not know. So days fit in format level 5 only if they are built before it is released; later they
need a level, but no other layout.

[Dates](dates.md) says what was built.
