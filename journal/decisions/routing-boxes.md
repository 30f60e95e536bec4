# Sending each node only its own boxes

> A capacity's last step sent every box to every node, and then began a search that could not end in time

**The problem.** [On 99 machines](one-core-machines.md), `--capacity 2x` at 60 s was refused after 70. The planner's log shows three causes.

1. The final cut's first query, with 400,000 pivots, moved 678 MB and took 2.7 s. The audit of trips would have been over twice as large. A cover moved 8.4 GB, and one of its queries took 8.9 s.
2. The assignment had split its cells up to their limit: its last queries shrink geometrically. A new place shares a cell with old drops until that is split, and no split followed on the final cut.
   We infer that the radius had to span such a cell.
3. The strategy then searched again, for at least 200 rounds, on a cut that is good for 5 s.

## The changes

One process, three cores, 150 million drops, k = 2,000 and 60 s, with a minute's arrivals and three new places; single runs.

| Change | Gain by itself |
|---|---|
| `BoxRouter` asks each node where its drops are, and sends it only the boxes there | On 99 machines, a cover's 8,391 MB became 233. The final cut's first query moves 22 MB for 99 partitions, and 56 MB for 1,000 |
| A first assignment has at most 300,000 cells, and each later cut may add 25,000 | Not measured: this size did not reach the old limit. Alone it cost 1.3% of the radius |
| Over 2,000 cells at once are halved twice, not three times | The radius fell from 1.031 to 1.017 times the annealer's estimate, with 254,000 cells for 300,000 |
| The flow starts 0.5% above that estimate | 1.031 to 1.018, and 6.4 s to 2.7 |
| The published boxes are the largest cells that one site serves wholly | 324,000 rows became about 100,000, with the same site for every drop |
| The time kept for the last step is twice that of the first cells, not 0.7 times | About 1.3 s. With all the changes, 61.8 s became 58.8 |
| The tolerance of an overdue assignment doubles every 0.4 s | Not measured |
| No repair begins if a shortest run, as measured, would end after the refusal | On counted work only: a true plan with a long radius, in place of none |

With all of them, 99 machines with two billion courier drops answered in 57.8 s with a factor of 1.177, and the last step took 3.2 s. The cover proved 1.136 in 58.3 s. Each ran once.

## Options

- **Narrowing a query at each level of the tree** needs a new message. Narrowing it only at the root does not, but a branch's partitions are scattered over the country, so by our estimate it would still get a third of the boxes.
- **Asking only about the arrivals** needs exact differences, and a merged segment holds old and new batches together.
- **Remembering where a node's drops are** would save one round of calls, but holds for one cut only, and the last step has a new one.

So the planner calls every node itself, twice. That is wrong for partitions that all span the country, whose results the tree merges on the way, so a sample of eight nodes decides.
A lone call is hedged only after 3 s, so a replica that answers pings but no queries costs a routed query that long, once in a plan.

**What failed.** Eighteen real nodes on three cores could not pin a cut, and refused both questions before any box was sent.
