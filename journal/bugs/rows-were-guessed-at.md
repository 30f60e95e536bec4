# `assign` and `compare` guessed whether rows had dates or weights

> VH2, WH4, WJ6, VL3b, K23

**Found by.** Independent testers, in three rounds. Each round's fix was a better guess, and the next round found the case beside it.

**How it showed.** A plan for December served 40 rows for 20, since their dates were spreadsheet numbers in a column `order`. Drops of 0.5 and 1.5 at one place were assigned as 1 and 1. `depot verify` exited with 0 for a false `capacityMeanOf`, with a note.

**Cause.** 46143 is a date or a postcode, and nothing in a file says which. A cluster keeps a count and a total weight for each place, so no figure of a plan can tell weights whose mean is 1 from none.

**Fix.** Under a window, files need their dates or `--undated`, even if the plan's question had an `undated` of its own: that was said of other rows. A plan states `weighted`. `verify` exits with 4, and the library returns the line. `DateEvidence`, `DatePatterns` and most of `ColumnSample` are deleted, about 450 lines.

**Where `weighted` comes from.**

| Option | Verdict |
|---|---|
| Some place weighs other than its count | The verifier could check it, but it misses the very case |
| A flag in each partition's manifest, returned by pins | A new field in the store, the log's replies and backups, and old data would lack it |
| Always ask for `--weight-column` or `--unweighted` | Breaks every unweighted script, which gains nothing |
| **Whether a segment has a column of weights** | Chosen. Every segment ever written has that bit, and merges keep it |

`WeightedQuery` asks for the bit on the final cut, beside the audit, so it adds no round trip to the last step. It is a method of `DropSource`, and not a thread in the planner: the planner's scripted tests advance a fake clock in each query, and would have raced.
The first design trusted `DropSource.formatLevel()`. Reading the cluster's source showed that it never overrides that, so the query would have failed every plan during an upgrade. The tree checks the level itself, and below 7 a plan does not say.

**Limits.** The bit stays after the weighted drops are removed, and is of whole partitions, so `--unweighted` is taken unless the plan's own figures contradict it. For the same reason `verify` rejects only a false `false`.
A backup in CSV keeps only each place's totals. Drops whose weights cancel at every place and day come back from it unweighted, and plans then say so.

**Also.** A plan under a capacity warns of an unread column `weight`. A cluster or a pipe has no header to look at, so the summary says too that the capacity counts drops.
