# Splitting a partition into shards

> A child remembers its ancestors' seals, and every cut checks them; a start needs no rule of its own

## The problem

A partition is one Raft group, and so one disk and one core. A dated, weighted drop takes 14.5 bytes. At 12 billion drops the largest region has 5.8 GB, too much
to be rewritten on a disk of 8 GB, and at 56 billion it has 27 GB. The losses of earlier releases all lay where two features met, and splitting meets them all. So the
protocol was written first, as a pure state machine (`depot.shard`, in the lab until nodes run it), and searched in a model (`depot.lab.splits`, `lab/run split-model`).

## The protocol

1. Shard s has the children 2s+1 and 2s+2, by the next bit of the id's hash. Outside Raft a shard is always named by its partition and that number.
2. One entry of the catalog opens both children, and has a random id. The parent then commits a seal, with that id and the digest of its history. No drop moves.
3. A batch passes an ancestor only on "sealed, and not here", from any running replica. All else is for that shard's log to say.
4. **On its way down a batch sums the seals that it passes: its *lineage*.** A shard records the lineage of its first batch, and takes none of another.
5. A cut takes the tree from the catalog's leader as it begins. It is final once each shard with a batch has the lineage of its pinned ancestors, each sealed shard's
   split is in the catalog, no shard lacks an erasure that shard 0 has finished, and no shard is below an earlier plan, an unlisted one counting as 0. Otherwise it pins those shards again; if that does not help, the partition is missing.
6. [An erasure walks down from shard 0](erasures-across-shards.md), one at a time, and passes on from each shard that was sealed when it first came. An expiry walks as a fence does. A shard with children seals before it applies either.
7. A load's fence walks down from shard 0. A batch carries the highest fence that it passes, and only the leaf refuses it.
8. A backup is a cut. A restore opens the children of every shard that has any, finishes shard 0's unfinished erasure, recounts the loads, and serves
   nothing until it has ended. A removal replaces a stored partition whole.
9. To accept an ancestor's loss, a shard gives up the ids that its ancestors now have too, and takes the new lineage, in one entry that names the version that was compared. Cuts from before then begin again. [Nodes refuse where the model gives up ids](cuts-over-shards.md#accepting-a-loss).

## A start after a lost seal

One faulty disk loses no committed entry, so a lost seal takes two. The parent then takes a batch again that its child has. Three designs were weighed.

| Design | Result |
|---|---|
| The catalog records the seal, and only then opens the children | Every split makes writes wait for the catalog. The model finds the sealed leaf at its first step |
| A starting replica asks the catalog whether its shard has children, tells its peers before it votes, and their leader seals first | It would go into the restart gate, where our worst bugs were, and make every start wait for the catalog. **And it is not enough:** a deposed leader's uncommitted copy commits ahead of the new seal. With the rule as one perfect step, the model finds a plan that counts a batch twice, in 11 steps |
| **Lineages** | Holds. It costs 8 bytes in a lookup, in a shard's state and in a pin. The ordinary rule seals the parent again |

Lineages do not prevent the second receipt. They keep it out of every plan and backup, whatever the catalog has recorded, until the loss is accepted. The same check replaces two
more rules of the draft: that a parent is pinned again if a child has a batch, and that a restore seals whatever has children. Their price is that a child takes no batch
between an ancestor's loss and its acceptance.

## What was searched

A shard is its committed log, a replica is any prefix of it or of a lost history, and any message may be late by any number of steps. Two old or empty disks make a
shard fall back to any version, or the catalog forget a split. Fifteen small scenarios are searched exhaustively, 0.9 million states in all, in under a minute.
Two large ones mix everything on seven shards: twelve senders, three planners, two erasures, a closing, a retraction and a backup with its restore, without and with three losses.
After each random schedule, sealing and accepting must make a cut possible again. 200,000 seeds of each held; the check runs 5,000.

`SplitModelTest` plants 29 mistakes, and each is found. `lab/run split-model SCENARIO --hole HOLE` prints its shortest schedule. Fifteen are holes that a review had found in the first draft, and seven more concern [erasures](erasures-across-shards.md). These seven are new:

| Mistake | What happens |
|---|---|
| A start seals, in place of lineages | See above |
| A leaf takes a batch of another lineage | A lookup from before the loss lands beside one from after it, and the cut sees only the latter's lineage |
| A loss is accepted at any version | A batch arrives between the comparison and the entry, and counts twice |
| A cut outlives an accepted loss | It has the parent of the lost history and the child of the new one, and omits a batch that the parent now holds |
| A fenced ancestor refuses the batch | A batch that its child has saved is told that it was not. The draft's own small model did this |
| A cut trusts a sealed leaf | The catalog has lost the split, and the plan omits both children in silence |
| A seal does not name its split | The catalog makes the split again, with empty children, and the same follows |

## Wrong guesses

- We took the rule for starts as given, and set out only to fit it into recovery.
- We thought that lineages alone made an acceptance safe. The search with two losses found the cut that outlives one.

## Not modelled

- **Whole nodes.** The simulation runs real nodes, so it can meet splits only once they run them.
- Batches in parts, purges, placement, partial plans and `openLoads`. Nodes fence [loads](loads-across-shards.md) without rule 7's lookups.
- After two faulty disks, only that no cut counts a batch twice or omits one that a disk still has, and that a later erasure or expiry reaches every shard. A late erasure may then take later drops, and a removal may be lost.
- The recovery of a catalog that has lost a split. [Accepting that loss](cuts-over-shards.md#accepting-a-loss) opens empty children.
