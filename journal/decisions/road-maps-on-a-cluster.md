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
