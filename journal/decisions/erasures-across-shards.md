# An erasure walks down from shard 0, and the catalog does not number it

> Each receipt says whether its shard was sealed, so a repeat reaches the same shards; no counter, and no polygons in the catalog

## The problem

Once [partitions split](splitting-partitions.md), an erasure must reach every shard that has an earlier batch, and a repeat or a late copy must reach no later one. The draft had the catalog number erasures and expiries, and each shard apply them in order.
That was to be built first, with one shard for each partition, and to replace `ScopedErasures`, `ErasureFence`, `Exempt` and partition 0's special role. It was designed against each feature that it meets, and not built.

| It meets | What numbers would need |
|---|---|
| A request for one partition | A number for all partitions leaves a gap in the others until their own requests come, which may be never. To fill it erases where nobody asked. So each partition needs a number of its own, and an erasure 600 commits of the catalog |
| A node that dies after the numbering | Nothing later applies until that erasure has, so the catalog must hold its polygons, and a purge must then trim them from its log and checkpoints. If a later number may void it instead, the number is just today's revision |
| Ids of 0.3.0 and before | An erasure's receipt is a hash, like a batch's, so they cannot be listed and moved to the catalog. Every new id must still be looked up in partition 0, and exemptions and `RestoreGap` honoured, for good. Numbers would be a second mechanism, and delete none |
| Backups | The table of ids is new state in both kinds, and every erasure must add its id to every older backup. Receipts do that already |
| A restore, or a catalog that loses changes | The counter falls behind the shards, and the next erasures take nothing unless something raises it |
| A catalog that is down | No erasure, where today the known partitions lose their drops |

## The walk

1. Shard 0 takes a new erasure at the revision that it names, as today, and only once the last one is finished.
2. A shard's receipt records whether it was sealed. If so the erasure goes on to both children, and so does every repeat; if not, none ever does.
3. A sealed shard 0 keeps the polygons as *unfinished* until every shard of the walk has a receipt. Anyone may go on with it. Then comes the acknowledgment.
4. A shard that the catalog's tree shows with children seals before it applies an erasure. While the catalog is down an old tree serves, since only a lost seal makes the difference.
5. A cut pins a child again if it lacks an erasure that shard 0's pin has finished. A restore finishes the unfinished one before it serves.
6. An expiry needs no receipt, since nothing that it covers is saved later. It walks by the present seals, and lookups carry its month, as they do a load's fence.

With one shard this is what nodes do today, so nothing has to change before splits. Which *partitions* an erasure is for stays with partition 0.
**Cost:** one round of commits for each level of the tree, two in shard 0, and a bit in each receipt. Erasures of a partition take turns, as they do now.

## What was searched

The walk replaced the numbers in the model. Six small scenarios are searched exhaustively: two erasures with late copies, an expiry, each with a backup at any moment and its restore, and each with a lost seal. The two large ones have two erasures.
The checks are that an acknowledged erasure has left no earlier drop, and that it takes nothing sent after its own acknowledgment, after that of an erasure which it did not follow, or after a restore that has it in shard 0.

| Planted mistake | What happens |
|---|---|
| It stops in shard 0 | A child's drop stays |
| A repeat follows the present seal | It takes a batch from a child that opened since |
| Shard 0 takes any revision | A late copy takes what came after the operator's second run |
| An erasure overtakes a walk | The rest of the first walk does the same |
| A shard applies it without sealing again | After a lost seal, a child's drop stays. So for an expiry |
| A cut has shard 0 after the walk, and a child before it | After the restore, a repeat takes later drops there |
| A restore leaves the walk unfinished | The same |

## Wrong guesses

- The first rule for a lost seal only passed the erasure on if the catalog's tree had children. Seed 27,694 broke it: the unsealed parent then saved a second copy of a batch that the erasure had just taken from its child, and the acceptance kept that copy. Hence rule 4. The draft's numbers were never checked after a loss.
- Rule 5 first looked at a child's parent alone. Seed 904: a backup had an erasure in a middle shard only, the restored shard 0 then applied it unsealed, and every cut waited for a walk that would never come. It must be passed on along the whole path.
- Two other failures, both after losses, were of the new check. Seed 143: a lost batch came again after its erasure, and a restore made the check forget the loss. Seed 91,318: a replica of a lost history let a second copy into a child, which no cut can hold and an acceptance gives up. The check now passes over those two.
- We planted "the erasure goes by the catalog's tree alone", and it held: a tree that is read after the sending is enough. It needs the catalog for every erasure, which the seal does not.

## As built

`RemovalWalks` does the walk, and `RemovalWalksTest` and `SplitsChangeNoAnswerTest` check it on real stores.

| Question | Answer |
|---|---|
| The bit in each receipt | None is stored. The seal is a version, so an erasure goes on if its receipt's version is above the seal's. A receipt that a backup added never goes on: its erasure had ended everywhere |
| Rule 5 | A backup pins shard 0 first, so every erasure that is finished there is in all the later pins. No pin carries erasures. Plans need no such rule |
| A child that refuses | The dry run that precedes every erasure checks the limits in all shards. A child then checks none, since a refusal would block every later erasure. A full disk only delays it |
| A node that dies in mid-walk | The next erasure, a purge, or within two seconds the leader of shard 0 ends the walk. Shard 0 keeps an unfinished expiry's month for the same purpose |
| `?expect=` and dry runs | Sums over the shards that the erasure would reach. Whether it was confirmed before is shard 0's word, so the rest of an unfinished one needs no count |
| `Depot-Remaining` | Is given if any shard had a receipt |
| A purge | Ends the walks first. Clients still bring one point for each partition, and the node that examines the plans begins the other shards' purges. A list of shards in the point was simpler, but 0.3.0's command would have dropped it, and reported a purge that had left every child alone |
