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

**What was built, and what each part gains by itself.**

| Part | Gain |
|---|---|
| `FineCells`: up to three million counted cells, which answer splits and shrinks in memory | The first row of the table. Fetching 2.2 million took 12 queries, 3.6 MB down, 100 MB up and 2.2 to 2.8 processor seconds on the data nodes |
| A cover's radius from those cells during the search | Five band audits fewer. One of ±1% takes 0.01 to 0.1 s for 23 million drops, and a narrow one 0.02 s, so round trips count for more than reading |
| `CellJoiner` joins siblings that one site serves | 361,000 cells became 184,000 for the recount |
| `PackedQuery`, on corners that are rounded outwards | A pivot takes 6 bytes for 16. With joining, the trips' query is a ninth |
| A rough flow after annealing | 6.0 s on one thread became 1.0 to 1.6, at the same 2% over the annealer's radius. The two were measured on different runs' sites |
| The first run of annealing gets its 200 rounds | `2x` at two seconds, on a tenth of the country: 39.1 km after 2.4 s, for 56.2 after 2.5. A run that was cut short was nearly worthless, and a second followed it |
| `FinalSteps` remembers the last step's time | Without queries, a search has nothing else to go by |

The flow had three faults. It began at the annealer's radius, which whole cells cannot reach. Its limit on cells let each round split only 14,000. And every phase walked 100,000 cells that no site reaches.

**Why the counts may be old.** A certificate claims only that a box holds *at least* its demand, so boxes of an ancestor cut stay true. The allowance and a multiple of the mean come from the cut's own weight, by one small query.
An assignment is always recounted on the final cut. Cells serve until the weight has grown by 0.2%, and never across a removal.

**Options.**

- *Keeping counts current by differences,* as nets are. Merges mix new drops into old segments, so a difference needs two versions of every shard. Fetching anew after 0.1% of growth is simpler.
- *Queries for the parts of a fine cell.* The number of round trips is then unbounded again. Instead, a radius under four times the cells' reach falls back on queries altogether, as do long questions and sites on drops.
- *Sending each subtree only its own boxes.* It would gain more than packing, but the planner does not know where each shard's drops lie.
- *Half the cells for annealing.* A third gave the same radius under `2x` and 14% more with a cover too, in about three quarters of the time. Half are used when time is short; that figure was not measured by itself.

**The factor.** The machine had a load of 200 to 300, so time was counted as processor seconds. With about 50 of those, the whole country proved 28.00 / 22.54 = **1.24**, verified; before the rough flow 1.26; and with about 11, 1.88, also verified. `2x` alone proved 1.25.
That clock hides serial steps and round trips, so a real cluster will do worse.
On a tenth of the country (k = 200, four to five seconds of one thread), warm runs proved 1.22 to 1.26 and cold ones up to 1.37. So a planner now rehearses both rules once. The target of 1.2 is missed: whole cells cost the sites and the bound a few percent each.
Half the rows, twice the steps for each sweep, and coarser sweeps each changed the bound by about 1% or less (22.36 to 22.75, for 22.6).

**Not done.** Real machines; shards that all span the space, where each sends every cell; fine cells for the fewest sites. Two seconds under a capacity still run late when 200 rounds do not fit, which for 2,000 sites is about 12 processor seconds (estimated from a tenth).
