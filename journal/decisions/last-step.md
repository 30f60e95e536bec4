# The last step

> The final cut is pinned while the search ends, and searches end by the measured time of publication

**Problem.** On 99 machines in three zones, the step from the end of a search to the end of the final audit took 1.5 to 3.7 s, and every plan was late by 0.4 to 3.9 s. The search left only 0.1 s for the final pin, and nothing for the round trips of publication.

## How we looked

`lab/run regions` repeats that run on one machine, and the debug log times each query and commit. On four cores, with 40 million drops on six data nodes, the step took 1.2 to 1.8 s once the code was compiled, and 8 s before. A two-second plan:

| After the search | ms | Trips between zones |
|---|--:|--:|
| The catalog's clock, and the pin | 190 | 2 to 3 |
| The reservation | 150 | 1 to 2 |
| Whether the cut descends from the searched one | 12 | |
| **The drops that arrived during the search** | **545** | |
| **The counting audit** | **580** | |
| The body | 90 | 1 |
| The commit | 120 | 1 to 2 |

The site ids and the comparison with the catalog's records already ran beside these. On a cold cluster a third cause was the greatest: **queries that the search had abandoned.** They run on to fill the planner's caches, and the
last step queued behind them. A query of 12 ms waited 3.7 s.

## The changes

Each gain is read from the log's times for that part, unless it says otherwise.

| Change | Gain by itself | Its limit |
|---|---|---|
| `EarlyStart` runs the clock, pin, reservation and ancestry beside the end of the search, timed by the plan's first pin and the planner's commits | 0.2 to 0.35 s. Only the body and the commit still cross zones after the search: two trips, or three if the catalog's leader is elsewhere | Those take 0.13 to 0.18 s, of which 0.08 to 0.13 is distance |
| `UncoveredArrivalsQuery` reads only the newest layers, and drops what the sites cover | It replaces a query of 230 to 580 ms. It took 35 ms on a small cluster, and was not timed on a large one | One round of the tree, 15 to 25 ms |
| The counting audit uses a `TangentPlane` | 15.9, 15.7 and 13.7 ms became 10.2, 9.7 and 8.2, for three full-density partitions on one core | Not reached. It still unpacks and checks every leaf on a border |
| The last step's queries have a queue of their own, with eight times the weight | On a cold cluster on four cores, with the other changes, 8 s became 0.7 to 1.1 | They get four fifths of a core |
| The certificate is sent when the bound is proved | Not separable here: the relays have no limit on bandwidth, and no slow start | |
| `depot plan --url` fetches the plan's files and the density side by side, and rehearses while it waits (`OutputRehearsal`) | 1.0 to 1.4 s, against the same cluster | |
| That rehearsal includes decryption | 8 MB take 8 ms and not 140 | |
| That command uses the nodes' AOT cache | Not measured by itself | |

`lab/run regions --keep --seed 1 --nodes 21 3:rest 10 10:cli 2 0`, on 32 cores, alternately, three runs each. That is 141 million drops on seven cores a zone, just restarted, so the data nodes' code is partly cold.
The second column lacks the query for arrivals, the limit on repairs and the rehearsal of decryption, and has a faster search. These plans were not verified.

| Wait, s | Before | After | Target |
|---|---|---|---|
| Ten seconds, the cluster's first plan | 10.71, 10.91, 10.13 | 10.02, 9.04, 9.20 | 10.2 |
| The command, until its files are written | 16.71, 16.90, 16.16 | 13.16, 13.02, 13.06 | 11 |
| Two seconds | 2.72, 2.66, 2.79 | 2.81, 2.19, 2.26 | 2 |
| No search | 1.79, 1.90, 1.54 | 2.22, 1.45, 2.03 | 0.7 |
| The step `issue`, with the reservation, of the searched plans | 0.88 to 1.97 | 0.61 to 1.18 | 0.4 |

With every change, on four cores, 1.5 million drops and k = 600, once each and all verified: six seconds took 6.07 and 5.74 s, with an `issue` of 0.19 and 0.24. They took 6.89 s with a machine frozen, and 6.63 with one killed. Ten seconds with the planner killed took 11.25.

**What is left.**

- A plan with no search counts twice if a place is newer than its cached net: the first count fails the factor. Bringing the net up to date first would take 0.1 s, and save 0.4 to 0.8.
- The counting audit took 280 to 630 ms on those nodes, where compiled code should need about 100.
- A first plan ends up to a second early, because its trial audit runs cold.
- The command spends 3.5 s outside the plan's steps. On four busy cores, with a small certificate, 2.3 s passed before its question arrived, even with the AOT cache, and 0.6 s after publication. So its start is next; the cache's training uses no TLS.
- With a fifth of a core for each node, one stall of 8 s was followed by minutes of timeouts, with 3,300 sockets open. Every call that times out closes its connection, so TLS handshakes are the likely cause.

## Why no promise weakens

- **The early cut** makes the same calls in the same order as before: clock, pin, reservation. Only the search now runs beside them. `issuedAt` is still read before the pin, so the plan has every batch that was acknowledged before it.
  The chain still refuses a cut that is over 5 s old, or that would lower a version. The radius still comes from an audit of that cut alone. A search that goes on for a second after the cut is ready gets a new one,
  and a search that fails gives the reservation up. Other plans wait for it no longer than for any other: 0.6 s.
- **The certificate sent ahead** stays in the receiver's memory, counts as no copy, and is forgotten after 5 s. The receiver joins it to the front, syncs the whole body, and replies with the key of the bytes that it wrote. Any other reply makes the planner send the whole body.
- **The late drops** are a hint for placing spare sites. The counting audit follows, and reads every layer.
- **The tangent plane** only decides which drops need no exact vector. The embedding's second derivatives are at most the Earth's radius R, so within half-sides a and b it errs by at most R(a + b)²/2: 10 m for a leaf 10 km wide.
  A drop is counted from it only if the next site is farther by twice that, and its own site has a drop that is farther by once that. Every other drop takes the exact path. Counts, radii and nearest distances are the same to the bit.
- **The margin and the priority** change when work is done, and nothing that is computed. A what-if's final audit has an eighth of the weight of the scheduled plan's search.

The new calls, query and priorities need format level 5. Below it the old ones are used.

## Ending on time

`LastStepTimes` keeps the time of the planner's last nine commits, and for each plan the time from its strategy's deadline to its publication. The strategy's deadline is earlier than the question's by two commits, or by what
the second slowest of the last five plans of similar length needed. A failure can make one plan very late, so that adds at most a tenth of the question's time. With no such plan it adds 4%, for cold code.

A repair for late drops used to take 5% of the time whenever the radius had grown by 0.3%. Below 1% it now has only the time that is left.

## Not built

| Option | Why not |
|---|---|
| A pin in one trip, by two replicas | It saves one trip that a searched plan no longer waits for. Under traffic some partition nearly always has an entry in flight and needs a second trip, and it is unsound with [in-sync replicas](three-disks.md) |
| A reservation only after a conflict | The reservation is hidden too. Without it, a plan among many would be overtaken and audit twice |
| An unconfirmed first cut, and the key's look-up during the search | They would give the search four more trips, 0.2 s. But the first pin is what finds missing partitions, and the look-up what stops a replay from taking a planner. They are the next step for plans of up to two seconds |
| Sending each partition only the sites near it | 2,000 sites are 32 KB, and the first node of a segment's tree discards the far ones |
| Auditing only what is new since an earlier audit | Nodes already keep a slow count's result for the same sites. But late drops move the spare sites, so the sites are seldom the same |

**Wrong guesses.** We took the counting audit for the main cost on the large cluster. A full-density partition needs 15 ms of it once compiled, and 87 ms the first time; a machine there served three. And [an earlier look](ending-on-time.md) had cleared the query
for late drops. It walks all of a partition only once more than 256 cells are new, which needs real traffic.
