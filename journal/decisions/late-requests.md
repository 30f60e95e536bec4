# Revisions against late requests

A paused node reads its sockets when it wakes. Testers showed [six kinds of request](../bugs/late-copies-of-changes.md) whose copies then undid later changes.

## The choice

A request that a later one can undo names a revision, in `Depot-If-Revision`. A wrong one gets 412 with the right one, and the client sends the request again. Nobody does that for an abandoned copy.
So no listing has to carry revisions, and each client has one loop for all routes.

| Subject | Its revision | Checked by |
|---|---|---|
| A load | 0 before it exists, then a number that each reopening and its retraction change | The partition's log |
| The road maps | One more than the number of changes of their list | The catalog's log |
| An erasure | One more than the version of the partition's latest | The partition's leader |
| A node | The epoch of its record | The catalog's log; and the node that is asked, before it tells waiting replicas |
| A loss | A hash of the lost partitions' marks | The node that is asked. Its entry replaces only the marks that it saw |
| A node's step of a purge | A number that changes whenever that node, or a member of the catalog, begins or forgets a round | The node that is asked |
| Abandoning a restore | The serial of the catalog's records, which each run of a restore raises | The node that is asked |
| A question | None is needed: any value makes its key's refusal final | The catalog's note |

## The header is required

In 0.3.0 it was optional, so that older programs kept working.

Two independent testers then paused one node under plain HTTP. An erasure that had hung, and been repeated under a new id, took 50 of 60 later drops, and within 30 s their backup lost them too.
A late purge job deleted four later backups. Eight of ten kinds of request did harm; with the header, none. The README had listed only the mildest, a reopened load.

A request without the header now has a revision that nothing has (`ExpectedRevision.NONE`), and takes the same path as any stale one, with 428 in place of 412.
So what changes nothing, or only creates a load, still needs no header, and every `isGiven` branch went.

- **Taking no header for 0** was the first patch. But a backup job's revision *is* 0 while the store is empty, so such a job would have run, and a script would have met its first 428 on its second night.
- **Refusing every request without the header at the door** would be simpler to state, but a load's first opening and its reopening are one route.
- Logs of 0.3.0 hold -1 for "any revision", and replay as they did.

`LateRequestsIT` takes the routes from `/openapi.json`. Each must have been seen to answer 428 with the right revision, unless the test lists it as needing none.

## Rejected, without building them

- **Ids that the catalog remembers.** An operator whose command timed out runs it again under a new id, and the first copy is then still unknown. The table would also need a limit, and a place in backups.
- **Looking for a closed connection.** A proxy keeps its own open.
- **`If-Match`, or a query parameter.** Nodes of 0.2.0 refuse both, so new clients would fail during an upgrade.

## What remains

- A request that was abandoned, and that nothing has overtaken, still takes effect when it is read.
- The beginning of a partition's purge has no condition. It changes no drop and no plan.
- A 429 to a question is not noted, since that would turn overload into writes to the catalog.
