# Counting real copies

> `healthy`, `ready` and removal ask the disks, of plans too

**Problem.** A review emptied three disks in turn, waiting for `/readyz` and `healthy` as the operations guide said, and lost 70 to 79 of 81 plans. The cluster
stayed `healthy`. Each of these states had been derived from something other than a copy: `ready` from the replicas' phases, a plan's safety from its list of holders,
and separate machines from the map at the time of placement. The fault suite believed the status, and its plans were small enough to be copied before the next fault.

## What counts, and where

| | A copy is | Decided in |
|---|---|---|
| A plan, on one node | A file that this process has synced, or read back against its key, and whose size and time are unchanged | `PlanBodyStore.holds` |
| A plan, in the cluster | Such a file on a listed member, by its own answer, once for each machine | `BodyLocations` |
| A group | A running member that has applied all that any replica had when the status was asked for, once for each machine | `ReplicaCopies` |

`healthy` is the absence of `problems`, which come from those counts. Drain and removal wait on the same counts, and so does the repair of plans.

- **The status reads the list of plans through the catalog's log.** Each node's last repair round would have been free, but is up to 5 s old, and misses a third
  copy that has just failed. The reply grows with the archive. We have not measured it on a full one.
- **A follower is asked again** for up to two seconds, until it reaches the index that its group had at first. One round of reports cannot tell a follower that is
  a few entries behind from one that is cut off, and a limit on lag would be a guess.
- **`/readyz` uses no network,** but needs one answer from the catalog after each start: an empty disk cannot know what it should hold.
- **A plan with no copy left** keeps the cluster `degraded` until it is deleted, but keeps no node from being ready. One old plan would otherwise take three nodes out of a load balancer.

## Repairing plans

Holders used to push 64 MiB every 5 s, newest first, scrub one file a round, and delete a damaged file. Now there is one operation, "fetch this body unless you
have it". A node calls it on itself, and the first holder with an intact copy calls it on the others, named plans first and with no pause. A holder that fails it is replaced
in the same round. Every file is read at each start, and a damaged one stays until an intact one is renamed over it.

The review's scenario, 81 plans of 488 MB, now ends with all 81 on all three disks. Each emptied node took 27 to 34 s from its start to `healthy`, on four cores that a
second cluster was using.

## Separate machines

- **A node restarted on a peer's machine** was accepted, and batches were acknowledged with one machine running. The catalog now refuses any change that gives a group
  two replicas on a machine (`CatalogMap.with`), and a node whose machine differs from its record runs no partition until the catalog agrees.
  *The first design, in which it ran nothing, could not work:* when every machine gets a new name at once, the catalog would wait for itself. So such a node runs its replica of the
  catalog once each other member has said that it is elsewhere. Two nodes that exchange labels are both refused, and must be given their old ones.
- **A move that is cancelled** can leave its new member in the group. With C, D and E on one machine, {A,B,C,D} then became {A,B,C,D,E}. Recording the stray member in
  the catalog would stall when the group had already dropped a dead C. Instead the leader takes no step to a list with a majority on one machine, and so removes before it adds when it must.

## Tests

Ten of the first eleven cases of `PlanRepairTest` fail on 8e57a56. On that commit, `lab/run procedures` stops at the first emptied disk and again after a removal, each time with
a plan on two disks. On three nodes all eleven procedures now pass, with 7,230 batches and 328 plans checked. On five nodes the five that take disks away pass too.

**What is not counted.** Damage to a running node's disk that leaves a file's size and time alone counts as a copy until a scrub reads it. A node whose disk and `--machine` both go back to an
earlier state starts the replicas in its old map, though the status then shows it as not ready.
