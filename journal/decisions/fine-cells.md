# Fine cells on the planner

> A cover or a capacity on a large cluster searches cells that the planner keeps, and packs its last queries

**Problem.** On 99 one-core machines a cover or a capacity was refused at ten seconds, four times of four.
Counting the queries showed why. A search split its cells by queries that each carried megabytes of boxes to every node, and the last query, of 9 to 11 MB, outlived its cut every time.

**Measured** in one process: 100 million weighted `courier` drops in 96 partitions, k = 2,000, ten seconds, with drops arriving.
Each query was delayed by 0.15 s and 0.25 s for each megabyte sent, which is a guess at a tree of one-core machines. Counts do not depend on that. One run each.

| A cover of 99% under `2x` | Before | After |
|---|--:|--:|
| Queries for cells during the search; megabytes to each node | 15 to 17; 6 to 10 | 1; 0 |
| Recount on the final cut, megabytes to each node | 4.9 to 5.3 | 0.3 to 1.1 |
| Audit of the trips, the same | 9.2 to 10.7 | 0.6 to 1.2 |
| Outcome | Refused twice of twice | Issued |

A cover alone went from 8 queries for cells and 8 band audits to 1 and 3.
