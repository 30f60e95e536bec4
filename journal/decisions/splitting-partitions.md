# Splitting a partition into shards

> A child remembers its ancestors' seals, and every cut checks them; a start needs no rule of its own

## The problem

A partition is one Raft group, and so one disk and one core. A dated, weighted drop takes 14.5 bytes. At 12 billion drops the largest region has 5.8 GB, too much
to be rewritten on a disk of 8 GB, and at 56 billion it has 27 GB. The losses of earlier releases all lay where two features met, and splitting meets them all. So the
protocol was written first, as a pure state machine (`depot.shard`, which nodes now call), and searched in a model (`depot.lab.splits`, `lab/run split-model`).

## The protocol

1. Shard s has the children 2s+1 and 2s+2, by the next bit of the id's hash. Outside Raft a shard is always named by its partition and that number.
2. One entry of the catalog plans both children, with a random id, and the one that records the second founding opens them. The parent then commits a seal, with that id and the digest of its history. No drop moves.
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

## On real nodes

| Choice | Why | Rejected |
|---|---|---|
| A group's number is 100,000 × shard + partition | It means the same in every cluster and never meets an added partition. A root's number, log and checkpoint keep their bytes, and one `int` serves every message. It limits a tree to 8,192 leaves | A counter in the catalog, which needs a table, and differs after a restore |
| A split is open once both children are recorded as founded | No further entry, and no task to make it | A second change, as for added partitions, which must first copy expiries |
| The shard's leader drives its split, and remembers nothing | It alone knows the size. The catalog's survey of sizes takes 16 minutes on 3,000 nodes | A driver on the catalog's leader |
| The seal is in the manifest, and makes an empty version with a receipt | Images carry it, a record shows its loss, and the receipt tells which erasures followed it | |
| Before the seal, each child commits an entry, the parent's replicas get the map, and the catalog confirms the split | The first two keep writes from waiting. The last keeps a map that the catalog has forgotten from sealing anything | Sealing as soon as the map shows children |
| A leader that did not itself just see the children open seals before any batch (`OverdueSeals`) | A store cannot give up one batch's drops by its id, so rule 9 refuses a batch that was saved twice. This leaves that to a stale map together with two faulty disks | |
| A sealed replica answers a batch with "passed" outside its log, and a node with an old map takes the new one from that replica | Gossip takes about ten rounds on 3,000 nodes | Asking the catalog, for which no write should wait |
| The map has no flag for restores | Shard 0 shows no seal while its restore is open, and nothing splits unless every ancestor shows one | |
| `depot admin split` | A leaf on one core takes minutes to fill, and a region of 1.9 billion drops needs six levels, one after another | |

### Placement

A leaf weighs what it will hold, and a sealed shard what it held, until the next survey. The nodes that are chosen for a new group, or for a replica of over 128 MiB, are asked for their free bytes (`RoomCheck`), and must have room for it twice beside all that their replicas have yet to take.
The first design counted that promised growth in the disk's level. By arithmetic, 56 billion drops on 1,000 disks of 8 GB would promise 4.3 GB a machine, against the 3.5 GB at which a disk is low, so all splits would have stopped. For the same reason children may take low disks once no others are left.

2,000 splits were played against the policy alone, two in a round, on a map of 3,000 nodes on 1,000 machines. The times are one thread's processor time.

| | Replicas moved | Placing, a round | Looking for moves, a round |
|---|---|---|---|
| At first | 6,881 | 9 ms | 48 ms |
| No rebalancing by a survey that is older than a split | 0 | 9 ms | 35 ms |

Every machine ended with 12 or 13 large replicas, against 10 to 13 with the moves. A node took 1 ms and 1 kB for each round's update. We had expected the forecasts to prevent moves; they caused them, since partitions that had not been measured looked small.
The look for moves now runs at most twice a second while a split is under way. Placing new groups used to ask every data node whether it was alive, and to skip that round's repairs; with two splits a second, no repair would ever have run.

### A hot partition

`lab/run shards --nodes 12 --drops 20000000` backfills one partition with dated drops, and verifies a plan. It ran on a machine with over 100 runnable threads for its 32 cores, so only processor time means anything, and that includes compiling.

| Leaves | Busiest node | All nodes | Drops a second |
|---|---|---|---|
| 1 | 77.9 s | 266.6 s | 493,000 |
| 8 | 28.3 s | 267.9 s | 782,000 |

One run each. The work in all is the same, so lookups cost nothing that shows. The busiest node has 2.8 times less, where 24 replicas on 12 nodes allow 4 at best. **The goal of four times is not shown;** that needs 24 nodes with a core each.
The first run with eight leaves never began: it gave `--split-at 1TB` to keep leaves from filling, and no node had room for such children. A split ahead now expects 512 MB at most.

Five writers sent batches of 60 drops through five nodes, with `--split-at 256kB`, on the same machine. There were 14 splits, each of 1.0 to 2.6 s from the request to the seal, and no refusal.

| Writes | Number | Median | 99% | Slowest |
|---|---|---|---|---|
| Within 0.3 s of a seal | 512 | 18 ms | 72 ms | 188 ms |
| The others | 4,859 | 16 ms | 71 ms | 282 ms |

### Fault runs

`HistoryChecker` keeps a history for each shard. No reply names a seal's version, or an erasure's in a child, so `SplitHistory` infers them by counting, and fails if no order fits. It does not follow expiries.

| Run | Result |
|---|---|
| `simulate --splits`, seeds 1, 3 and 6, first build | Each failed: a child's current version was labelled as a partition's, so no comparison of a split partition ended |
| The same, seeds 1 to 12, once that was mended | Eleven held: 1,100 faults, 90 splits, 837 plans. Seed 5 met a race in `depot init`, with no split, which is mended |
| `independent-check/run splits`, seed 1 | Held: 19 faults, 20 shards, 96 plans, a purge and a restore. One forgery was at first missed, since it had picked a retraction. Its judge is by the author of the splits |
| `faults --rounds splits,removals,storm,splits,storm`, seed 1 | No wrong answer in 170 plans over 16 splits, but no recovery within 60 s of the second round. **Every split made six nodes unready** until its children had started, and one child waited 10 s behind the deletion of moved replicas. Both are mended |
| `FaultsIT.splitsKeepEveryPromise` | Failed before its first fault, with 260 runnable threads on the machine: the catalog did not answer |
| The same, later, with about 120 | Held: 22 faults, 15 splits, 258 plans; the slowest recovery took 39 s. The longer trial above was not repeated |
| `simulate --splits`, seeds 20 to 25, last build | Held: 600 faults, 150 splits, 412 plans |
| A partition of 0.3.0 over `--split-at`, through a rolling upgrade (`known_issues/run SP1`) | Sealed at level 7 and not before; old ids keep their answers; an erasure, a purge and a plan follow |

## Not modelled

- Batches in parts, purges, placement, partial plans and `openLoads`. Nodes fence [loads](loads-across-shards.md) without rule 7's lookups.
- After two faulty disks, only that no cut counts a batch twice or omits one that a disk still has, and that a later erasure or expiry reaches every shard. A late erasure may then take later drops, and a removal may be lost.
- The recovery of a catalog that has lost a split. [Accepting that loss](cuts-over-shards.md#accepting-a-loss) opens empty children.
