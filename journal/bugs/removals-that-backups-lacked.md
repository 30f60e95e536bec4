# Removals that the backups lacked

The store took a partition's new state only if some backup had that partition, and a removal had taken drops from it. The guide tells senders to send everything again after a restore,
and a check of those steps against a ledger of what was acknowledged found three wrong results.

| Steps | Result |
|---|---|
| An erasure takes nothing from a partition, and a drop arrives in its area. After a restore the batch is sent again, and then the erasure under its id | The later drop was erased |
| A partition is added after the newest backup, and loses a drop to an erasure. After a restore its batch is sent again | The erased drop was back |
| An older backup is restored with `--take-over`. An erasure replaces a partition in the newer one too, which is then restored | Batches from before the printed time were missing |

`depot erase` also took any 404 for a cluster without a store, even a proxy's. And a node without a store said so for the whole cluster when no member of the catalog answered.

## Options for the first

| | |
|---|---|
| Replace every partition in every backup | Each erasure would make all backups equal |
| Take a new backup | Eight erasures would expire every older one |
| Keep the ids of empty removals apart, and replay them | Needs new state in each partition, and a restore would change versions |
| **Replace every partition in the newest backup** | Chosen. It costs one incremental backup and no new format. A restore of an older backup still needs its erasures and batches in their first order |

A backup gains any added partition that has a removal. A take-over lists the restored backup last, and the later ones with its time. Deleting those would have destroyed the only copy of their batches.
A 404 counts only with a node's words, and a node gives it only if at least half of the catalog's members say that they have no store.

## Two more of the family

- The schedule stored an erasure over HTTP only if it had taken drops. A partition already keeps the polygons of empty erasures, with their versions, for the next purge, and an expiry has a receipt.
  So the schedule now compares the latest of all three with the newest backup's version, and no format changed.
- With the store on a minority of the catalog, backups were taken, and once that minority was down a removal exited with 0. Asking every member would have failed removals in any cluster without a store and with a dead member.
  The first backup and a take-over now need the store on most members, so that the two halves always meet.

## What remains

An older backup lacks the id of an erasure in the partitions from which it took nothing. Replacing those partitions would destroy drops that only an older backup has, such as those of an accepted loss.
That is a worse loss than the one that it prevents, which needs a finished erasure to be sent again, out of order.
