# Backups and restores of a partition that has split

> Shards are stored from the root down; a restore stages them all, and shard 0's installation decides it

## The problem

[Splitting](splitting-partitions.md) makes a partition many logs. A backup must hold each batch id once, with the seals that route it. A restore must serve nothing until every shard is back, and an abandoned one must leave no child with drops under an empty parent.

## A stored backup

A replica sends its present version, and not the pinned one, since only that has a manifest. So a final cut proves nothing of the images.

| Option | |
|---|---|
| Send all shards at once, check the images by the rules of a cut, and send again those that fail | A loop with no bound under traffic |
| **From the root down, following the images' seals** | Chosen. An unsealed image had empty children at its time, and a child is read after its parent. It costs one round for each level; sealed shards do not change, so later backups send only their manifests |

The partition is still pinned first, for the comparison with the catalog's records, and each child's lineage is checked against the images above it.

A removal replaces a stored partition whole. To find that the cluster has every batch of another history, each stored shard's ids are sought in the present shards above and below it, so memory holds one shard's.
An erasure that took nothing is still only appended to an older backup, but only under the same seals, and once it has reached every leaf: its receipt says whether it went on to the children.
After every disk has gone back, only the children of splits that the catalog still has are compared. For the others the parent shows the loss, since its seal is a version.

## A backup in files

One CSV file for each partition stays, with one shard's rows after another's, because other commands read it. Receipts and erased polygons have a file for each shard.
Putting all into shard 0 would have been simpler, but a partition of 27 GB fits no disk, and the order of batches and erasures is known only within a shard.
The files cannot keep an unfinished erasure, so the node finishes it, and takes the cut again unless shard 0 is [unchanged after it](../bugs/half-an-erasure-in-a-backup.md). Seals and lineages are made anew as the images are built, parents first.

## A restore

| Option | |
|---|---|
| A flag in the catalog's tree, as in the model | Every batch's path would read it, and a cached map may lack it |
| Children first, and shard 0 last | Nothing is served early. But the recount needs shard 0 installed, and an abandonment would have to empty installed shards, whose versions may never fall |
| **Stage and check all; install shard 0 with its restore still open; then the children; recount; close** | Chosen |

A shard with an open restore shows no seal, so no batch passes shard 0 and nothing splits. Its installation is the one decision. An abandonment races it in the same log, by skipping shard 0 to version 1, after which no image can be installed.
If the abandonment wins, every child is emptied, and the tree stays. If it loses, every image is on the disks and has been checked, so it finishes the restore. Either way shard 0's load is closed last, so a failure leaves the restore unfinished.

## Fault runs

`PartitionRestoresTest` resends every batch, or abandons the restore, before each entry of each shard's log, and also finishes the restore before each step of an abandonment. It found that a check's reply had the shard's own state in place of the image's, so that no grandchild was installed. It fails without the skip to version 1, and without the recount.

An independent tester's recorder ran twice on five nodes with shards of 64 kB, on a machine with five to eight runnable threads to a core:

| Restore | Result |
|---|---|
| From the store, seed 901 | Its checks of shards held: 15 shards, 360 changes, 26 plans. But 70 s after the last fault two shards had no leader, with all three replicas following. Starved elections are the likely cause; that was not shown |
| From files, interrupted, seed 902 | The restore ended, and the checks of shards held: 11 shards, 511 changes, 11 plans. Those have no rule of their own for a restore, so `ShardedBackupsIT` is the evidence that each id counts once |

## Wrong guesses

- We meant an abandonment to close shard 0 first, and to tell the two outcomes apart by its seal. But the driver seals an empty root that has children, and a crash after that closing would have left the children's restores open for good.
- We began a search of the receipts' files, to give shard 0 the right state of each load. The recount does that already, if shard 0 is given the load as it was listed.
