# An erasure that was sent again took later drops from added partitions

> AD1, RE1

**Found by** two independent testers, of the operator's tools and of clients' records.

**How it showed.** `erase --id X`, `add-partitions 1`, 30 drops in the area saved to the new partition, and the same `erase` again: it took those 30. A restore into more partitions had the same gap.

**Cause.** Only the partitions that an erasure had reached remembered its id.

**Fix.** Partition 0's receipt for an erasure now holds the number of partitions, as the catalog confirmed it. Every other partition's erasure first reads that receipt, and takes nothing if the partition is younger (`ScopedErasures`).
The number replaces the receipt's nominal count of drops, so both kinds of backup carry it unchanged. A table in the catalog would have needed a place in both. Handing ids to new partitions is not possible, since an erasure's receipt cannot be told from a batch's.
Where the number is not known, after an erasure by 0.2.0 or without a catalog, an added partition that lacks the receipt answers 409 and advises a new id.

**Cost.** One more commit for each partition of an erasure. No partition can be erased while partition 0 is unavailable. Two entries of level 6.
An erasure by 0.2.0 is still not protected in a cluster that was founded with more partitions than its restored backup had.

**Test.** `LateRequestsIT`; `RecordedCutsTest.anErasureOfUncertainScopeIsRefusedWhereItWasNotMade`.
