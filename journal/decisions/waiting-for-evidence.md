# Where a running node has reason to doubt, it waits

> An emptied disk waits for the third replica, and plans for the store; what no node can doubt stays silent

**Problem.** [Two silent losses](limits-of-three-copies.md) had been put outside the fault model, because each has a twin in which waiting is needless. But a delay is allowed, and a wrong answer is not. The question is only how rare the twin can be made.

The losses that no running node can see (KL1, KL1b to KL1e, and KL1a on fewer than five machines) are known issues again. Their tests state the right behaviour, and expect to fail with exactly the loss that is seen.

## An emptied disk, an old one, and the third down (KL1a)

| Option | Why, or why not |
|---|---|
| No start misses a member unless a peer runs | It also closes two old disks. But then every power cut that one machine does not survive needs an operator, with no faulty disk at all |
| A mark for every commit | It closes both too. But each batch of every partition then costs a commit of the one catalog, and no batch is saved while that is down |
| Go on, and record a loss | The batches that the third replica has are given up, where waiting keeps them |
| An empty disk never misses a member | A change of disk beside a dead machine would need an operator, though the peer that kept running has everything |
| **One that has lost entries misses a member only beside peers that run** | Chosen. The twin takes an emptied disk, a dead machine and a restart of a third, all at once |

**Two old disks beside a silent third stay silent** until it returns, or the catalog's records show the loss. Every disk and message is then as after a power cut. The model's `ONLY_SOUND_DISK_IS_SILENT` has that schedule.
Its search for two faulty disks used to assume that every member answers each start. It now assumes that only while both are old.

**A wrong guess.** The model's check of progress then stalled with what we took for old disks. A node that had never been backed up was "put back" to an empty one.

## The store is away (VB1)

| Option | Why, or why not |
|---|---|
| Mark the plan as not compared | A program that reads `complete` would still be misled |
| Wait for the store after each start of a planner, and each change of the catalog's leader | An outage of the store and one dead node would stop the nightly plan |
| **Wait, unless a member of the catalog has run ever since it was cleared** | Chosen. Disks are put back while their nodes are down, and a catalog cannot go back past a member that runs |

A planner that is no member proves nothing: all of the catalog's disks can be put back beside it.

**A wrong guess.** A member that runs holds the catalog only to what it has received. See [the gaps that a tester found](../bugs/gaps-in-waiting-for-the-store.md).

## An erasure that the catalog does not list (N3)

An erasure with a caller's own id is now listed though it never went to partition 0, in a form that gives it no scope. Three cases are left: one made while the catalog was down, one older than the latest 128, and a `depot erase` that failed before it reached partition 0.

After the acceptance, such a repeat looks on every disk like a new erasure. So its id must be kept outside the shard beforehand, or all ids refused for good.

| Option | Why not |
|---|---|
| Refuse erasures while the catalog is down, and list all for ever | The list travels with every update of the map. It would need a table of its own, and a new format |
| At a seal, hand the receipts of all removals to the children | It would close all three. But each split must then read every receipt, and the children must take no batch until they have them. Not built |

## Foreign disks, and a founding (KL7, KL24)

Both were tried again, and neither loses anything.

- **Disks of a later cluster.** [The two cases](../bugs/foreign-disks-have-no-order.md) agree in every byte and option, so only the operator can tell them apart. An identity among a node's options would say no more than a `--cluster` name of its own does now. It would be as absent from the same commands, and as stale in them. To wait in both cases would make one old disk need an operator.
- **A seed dies before the catalog is founded.** With `depot init`, a founding by a majority looked safe, since an order says that there is no cluster. But an operator gives that order again when two seeds come up with unmounted volumes beside a silent third. Today they wait; with a majority it would found a second cluster beside the only true disk. The stall costs a restart of one seed, on any disk, before anything has been saved.
