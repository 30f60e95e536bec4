# Road maps on a cluster

A national map is a file of 2.4 GB, and its drops snap to 22 million stops. A message may have 64 MB, a data node's heap 1.5 GB, and a final cut 5 s.
The options below were weighed by these sizes. Only the chosen ones were built.

## Who keeps a map

| Option | |
|---|---|
| In the catalog's log | Every checkpoint would carry gigabytes |
| As plans are kept, with listed holders | A second placement and repair, for bodies that do not fit in memory |
| Each block on three data nodes, by a hash | Even, but any three lost machines lose some block of a large map |
| **Whole, on the catalog's members and the planners** | They are on separate machines and zones already, and are replaced already. Each only has to fetch what it lacks |

Blocks are named by their SHA-256, so any source will do, and nothing needs a version. A planner reads the file before it is listed, and cuts its stops into pages; a client could send wrong ones.
A block of no listed map is deleted after a day. `add` confirms the copies again after its commit, since it may have been paused for longer than that.

The planner resolves a name, and not the node that takes the question. So the schedule needs no code of its own, and a retried request keeps its id when the name has moved.

## Stops on a data node

Blocks of a quarter of a degree were the first idea. They need a rule for which blocks a drop may reach, at the poles and the antimeridian too.
Instead the index itself is paged: the one search that snaps a drop loads the pages that it cannot prune. A page that cannot be had ends the query, so no code path can call its drops off the map.

## The final cut

Sums do not allow a drop to be sent twice, as nets do, and the newest layer of a partition nearly always holds drops of both cuts.
So a replica reads both pinned versions, subtracts the layers that differ, and snaps what is left. The planner counts those drops, and fetches everything again if any are missing.
They get tiles of their own: new tiles for 22 million stops take about 4 core-seconds.

No sites are held back for them. New places raise the radius, up to the guaranteed factor; beyond it the search runs again.

## Found on the way

- Refusals by road name a drop in other words than those by straight line, so the filter that keeps drops out of logs and of the catalog let them through. `RoadsIT` reads the logs for one.
- A checkpoint had a file for every table, even an empty one. A member of release 0.1.0 would have stopped at the new table's.
- The verifier requires the sample's stride to suit the final count of drops, so arrivals may force the planner to thin its sample.

## Speed

The first run of the national map on 32 cores, in one process and under a profiler, gave 1.381 (13 s, cold) and 1.276 when asked for 10 s, and 1.0455 at 60 s. The targets are 1.06 and 1.04.
We had suspected the serial loops of `GreedySites`, `RoadProblem` and `RegionPass.split`. They took a fraction of a second. Of 82 s, finding the tiles that a ball enters took 15.5, and the balls themselves 8.9.

| Change | Why | Measured |
|---|---|---|
| The core's entrances to tiles in one array, and each thread makes its own state | Lists missed the cache at every step, and counters lay side by side | Not by itself |
| An array for the core's times in a ball | A ball in a city has up to 42,000 nodes | Not by itself |
| The earlier certificate is kept if each row still has as long a leg, and seeds the packing | The next plan began with no bound | On a strip of 3.1 million vertices, k = 220, 8 s on three busy cores: 1.046 fresh; 1.043 and 1.046 next, with a few longer legs |
| A first trial radius of 0.42 of farthest-first's, not 0.6; then half the first rows | Early balls are the largest | 1.054 and 1.044; then 1.051 and 1.053. Not taken |
| Transparent huge pages | Random reads of 8 GB | Making the tiles took 21 s, not 4, on a busy machine. Not taken |

The national map has not run on 32 cores since these changes. With that strip on three nodes that shared three busy cores, fetching the stops of 900,000 drops took 2.8 s of a plan's 10, and 11 s before they were snapped.
So a planner keeps its last summary. That helps only while its cut is still pinned, which is 15 minutes; a nightly plan fetches everything.
