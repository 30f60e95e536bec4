# Cuts over shards

> A cut follows seals down the tree, and the read of the records beside it says whether its map was old; no trip is added

## The problem

[The protocol](splitting-partitions.md) has a cut take the tree from the catalog's leader as it begins. The main job's last step is a chain of round trips, and may not get longer. A cut may have 2,600 shards.

## Where the tree comes from

| Option | Result |
|---|---|
| Ask the catalog, then pin | One more trip before every pin, and no export while the catalog is down |
| Carry the map's epoch in the reading of the leader's clock | Only a final cut reads that clock. Any change of placement would make a node fetch the map first |
| **Pin by the cached map, and go on to the children of each shard that is found sealed** | A batch is in a child only after its parent's seal, so this has every acknowledged batch. It costs a second round, for those shards alone, if the map was old |

That leaves a parent that has lost its seal, seen through an old map. The records are read beside each pin anyway, and now say how many splits the catalog has. If that is more than the map had when the pin began,
the partitions that lack a shard count as not compared, and the plan pins again. So a split that opens after the read forces nothing.

`PendingCut` keeps the rounds, and calls the model's `CutRules`. An unsplit cluster's messages are unchanged. A shard adds its entry, and up to 38 bytes for its seal and lineage in the reply to a pin.

## Erasures

The rule that no shard may lack an erasure which shard 0 has finished matters only to backups. To check it, pins would carry receipts or counts, and counts never agree again after a loss.
`PinOrder.ROOT_FIRST` pins the other shards after the last pin of shard 0 has ended, which implies the rule. It costs backups, purges and exports a second round, and plans nothing.

## Raising

The model only pins again. Nodes also [raise a cut](publication-order.md) to those ahead of it, shard by shard, and a mixture of two sound cuts need not be sound: one may have a child with a batch, and the other a later version of a parent that has lost its seal.
So a shard that has drops in only one of the cuts must get all its ancestors from that one. Otherwise the partition is not raised, and the floors may refuse the plan. Each shard's share of an open load travels with its entry, and the shares are added at publication.

## Exports

| Option | Result |
|---|---|
| One cut, with all its versions in the `Link` | About 18 characters a shard, so a header is full at some 400. A replica also drops a version after 15 minutes unused, and 27 GB takes longer to read |
| **Pin anew at each shard, in order** | Has every batch acknowledged before the first page, and none twice, since each pin checks all lineages |

A program of 0.3.0 asks for a plan's `version`, which is now a sum. No shard's version falls from plan to plan, so equal sums mean equal cuts, and the node looks the shards up in the archive. Giving shard 0 at that number would have been a silent wrong answer.

## Accepting a loss

A broken lineage is not recorded: each survey of the leaders finds it again. So it finds a sealed shard whose split the catalog has lost. The acceptance opens empty children for that one, seals every parent, compares ids, and gives each descendant its new lineage at the version that was compared.

**The model was wrong about the store.** It lets a child give up the ids that an ancestor has too. Runs do not say which batch a drop came from, so that needs the batch's rows, which only its sender has.

| Option for a batch that is in both | Why not |
|---|---|
| The child gives up everything | It deletes confirmed drops, to mend one batch |
| Take the batch from the ancestor, as the difference of two versions | They are soon merged |
| Accept it, and report the double count | A plan would be wrong |

So that acceptance is refused, and names the shards and the count. It takes two faulty disks, a leader whose map lacks the split (any other seals first), and a batch that is sent again just then. The partition then stays missing, and each shard can still be exported at its version.

## Wrong guesses

- We planned a packed number of our own for a shard, while the catalog was getting another. One serves both.
- A converter on a record's component is ignored when the record is written as an array. The chain's checkpoint could not be read back, which its tests showed at once.
- The store's current version was still labelled with the shard's code as a partition. It compiled, and only the tree's check of each answer against its task refused it.
