# Who enforces the five seconds

> The catalog's leader stamps every entry; a repeated audit reads only what is new

**Problem.** A review froze a planner as it stored a plan, saved a drop in Hawaii, and woke it. Forty seconds after that acknowledgment the plan was published
without the drop, and became `latest`. The planner checked its cut's age before storing the plan, and never after.

**Options.**

| | Why not |
|---|---|
| Check again just before submitting | The planner can freeze after any check of its own |
| Compare the planner's `issuedAt` with the catalog's time of day | Two clocks, either of which may jump |
| Expire the turn | A plan with no search pins before its turn. And turns are evicted only by planners that wait behind |
| **The leader stamps every entry, and the planner brings a stamp from before its pin** | Chosen |

The stamp is the leader's term, an id of its process and its monotonic clock. It is in the entry, so every replica decides alike. A stamp from another term or process
is refused, since two monotonic clocks cannot be compared: an election costs each plan in flight one more pin and audit.

**The leader can freeze too,** between stamping an entry and appending it. So the chain measures a cut's age up to the latest stamp in the log, not the entry's own.
That gives the rule that both checkers of histories use, with no clock of the cluster: if a plan lacks a batch, then any request sent over 5 s after that batch was acknowledged
already sees the plan as published.

**What it cannot bound** is the commit. If the catalog loses its majority just after accepting a plan, the plan appears when the majority is back, with its
earlier `publishedAt`. No reader gets any answer in between. A second phase would only move that gap to its own commit.

`issuedAt` is now the leader's time of day in the stamp, and `publishedAt` is that plus the measured age. So their difference is true even if a clock jumps.

**Measured,** on five nodes with the planner frozen for 10 s: the catalog refused the plan at an age of 10.6 s, and the next attempt included Hawaii.
One run of the independent check (seed 1, its drills and 120 s of faults, on overloaded cores) checked 300 plans against the rule, and found no breach.

**The cost.** A searched plan then used the stamp that began its turn, and paid nothing; with [reservations](publication-order.md) it reads the leader's clock too. A plan with no search paid one more commit in the catalog (it now reads the leader's clock without one: see [first-plan.md](first-plan.md)), and a request with a key or a name pays
another, for its replay or the reserved name. Medians of 60 such plans on three warm nodes, on four cores of a busy machine: 69 ms before and 70 ms after without a key,
54 and 77 ms with one. The noise is as large as the difference. Across regions each commit will be a round trip or two.

## A slow audit must still finish

A plan that is refused pins again. If its audit always takes over 5 s and batches keep arriving, it is never published. Nodes already remembered a slow counting audit of their large
segments. We assumed that this was enough; tests showed four cases where it was not.

| The audit was read again in full when | Now |
|---|---|
| Its time was spread over many partitions, each under the 0.1 s that counted as slow | The time counts over all of a node's partitions |
| Another plan's slow counting audit came between, since a partition cached one result | Results are kept for each query |
| The question had polygons, whose count of drops was never remembered | It is |
| The question gave a radius: its check that every drop is in reach was a second audit | The counting audit is that check |

Cached results are on the replica that answered, so a change of replica costs one more attempt. Three attempts are always allowed.
