# Comparing plans, and assigning rows

> Both plans meet each drop in one pass; `assign` writes while it reads

**Problem.** Two plans' own figures are from different cuts, and their distances from samples, so they cannot be set side by side.

| Which drops | |
|---|---|
| Those at either plan's versions | Rejected. A cluster soon merges them away, and the usual first plan is a year old |
| **The current ones, in the second plan's scope** | Chosen. Two plans for the last twelve months have different windows, and the newer is the one meant |

| Where | |
|---|---|
| A query down the tree | Not built. It would take seconds at any size, but needs a new query for exact sums and bands |
| **In the client** | Built, with one path for files and clusters. Every drop passes through it |

Sites are paired by distance, as on the map, since fresh plans use the same ids for unrelated sites.

## `depot assign`

It took 3.3 µs a row. It parsed each file twice, to learn the header first; kept six objects for each row while a block waited for its turn; and searched a k-d tree twice for each row.
Now it writes with the first row's columns, and starts again only if a later row has another. A block's fields are one array. The search starts from the site last found in the same cell.

On 32 cores, 20.6 million rows took 82 processor seconds before (one run), and 21.6 and 22.0 after, with the same bytes of output. 68.6 million took 56, or 0.81 µs a row, against a target of 0.5.
A quarter of the remaining profile makes strings of the fields for the CSV writer. `depot compare --url` was not timed at that size.
