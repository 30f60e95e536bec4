# Adding partitions under traffic

More partitions needed a new cluster, and a restore of every drop. The number was a constant that a dozen places read from a node's cached map, which may be behind.

## The choice

Partitions are only appended, and no drop moves. Clients name the partition, and ids belong to it, so a batch that is sent again finds its receipt as before, from any client of any release.

**Two steps.** `PlanPartitions` lets the new groups be placed and founded, unseen. `OpenPartitions` then raises the number. With one step, every plan would wait for groups that have no leader yet,
and be refused if a founder died. With two, that death holds up only the growth.

**The catalog is the guard for plans.** `Publish` already had one version for each partition, with -1 for one that is not covered. It now reaches to the last partition that the plan lists as missing, so its length says
which number the planner knew. The chain refuses one that is too short. The planner refreshes its map, pins again and keeps its search, as it does when a missing partition comes back.
A question's view of the partitions grows only at a pin. If it followed the map, a growth between the last pin and the publication would make the plan partial without leave.

**Everything else that says "every partition" reads the number through the catalog's log.** `GET /v1/partitions` does so whenever the catalog answers, so the commands of 0.1.0 are covered too.

**Expiry.** The new partitions take the earliest of the others' expiries before they open. An expiry that runs meanwhile asks for the planned number at its end, and goes to those partitions itself.

**Old plans** cover fewer partitions than the cluster has, which the verifier would take for an omission. The map keeps each earlier number with the id of the last plan under it. Times would not do, since leaders' clocks differ.

## Rejected

None of these was built or measured.

| Option | Why not |
|---|---|
| Open only once every member has the planned map, as for format levels. Reads would then need no commit | One paused machine would stop the growth, and a large fleet always has one |
| `GET /v1/partitions` answers 503 without a catalog | Ingestion and the rescue of drops must work without one |
| Place a group again if a founder dies | The two that live have begun with a list of three. A second founding beside the first needs its own proof, for a window of a second |

## What remains

`depot erase` of 0.1.0 trusts the number that it is given. It misses new partitions if the node that it asks has heard neither of them nor from the catalog, and another of its URLs then takes the erasures.

## Measured

Three nodes on three busy cores went from 24 partitions to 48 in 14 s, under small batches and one-second plans, in one run. No request failed. The longest write took 0.93 s, against 0.59 before, and the longest plan 2.5 s, against 1.4.

Two fault runs on the same cores gave no wrong answer in 223 plans, but each missed the limit of 60 s for recovery. After a power cut everywhere, five JVMs needed 35 s to start, and the partitions opened after about 70.
In the other, a restarted replica took 65 s to copy about 90 small files, with one call after another. We blamed their syncs, but the rig's take a millisecond. Files came 0.2 to 0.5 s apart while plans had the cores, and 0.1 s afterwards.
The copy also began again twice, probably because its source had trimmed that checkpoint.

Small files are now copied side by side, and both seeds [have since passed](fault-suite.md#with-the-witness) on eight cores.
