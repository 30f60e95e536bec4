# Cached nets and warm starts after batches are lost

> A digest of its batches beside each version

**Problem.** Planners keep nets, and start from the last plan's sites and certificate. They trusted all of it whenever no version had
fallen, since partitions only grow. Beyond the fault model they do not: after two damaged disks and `admin lost`, version 2 can be made
again from other drops. The final audit checks the radius, not the bound, so a false bound or a site at no drop could be published.
We found this by reading; `LostBatchesIT` reproduces it on real nodes, and `FailingDropsTest` for each kind of *hint* (a cached net, or an earlier plan's sites or rows).

| Option, weighed on paper | |
|---|---|
| A drop lookup of all rows on every final cut | Certain, but sends the whole certificate to every node, for every plan |
| Count the `lost` declarations in the catalog, and stamp hints with that | Peers are told before the catalog is, the catalog can lose the declaration too, and two old disks lose batches with no declaration |
| **A digest of each version's batches** | Depends on the data alone |

**Choice.** A version's digest is the sum of 64 bits of its batches' content hashes. It is in every coverage entry, so an answer at a
reused number is refused by the check that refuses a wrong count. A sum, unlike a chain, needs no storage for each version: an earlier
digest is the current one less the receipts that came since, and those of recent pins are remembered.

Before a hint is used, `Cut.ancestors` asks the partitions that have changed since whether they once had its digest. That is one small
trip through the tree, and none if nothing has changed. Only if one says no is there a drop lookup, and the nets are forgotten.
