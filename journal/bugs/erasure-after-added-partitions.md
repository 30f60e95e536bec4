# An erasure that was sent again took later drops from added partitions

> AD1, RE1, TF1, TF2

**Found by** two independent testers, of the operator's tools and of clients' records.

**How it showed.** `erase --id X`, `add-partitions 1`, 30 drops in the area saved to the new partition, and the same `erase` again: it took those 30. A restore into more partitions had the same gap.

**Cause.** Only the partitions that an erasure had reached remembered its id.

**Fix.** Partition 0's receipt for an erasure now holds the number of partitions, as the catalog confirmed it. Every other partition's erasure first reads that receipt, and takes nothing if the partition is younger (`ScopedErasures`).
The number replaces the receipt's nominal count of drops, so both kinds of backup carry it unchanged. A table in the catalog would have needed a place in both. Handing ids to new partitions is not possible, since an erasure's receipt cannot be told from a batch's.
Where the number is not known, after an erasure by 0.2.0 or without a catalog, a partition that may be younger, and lacks the receipt, answers 409 and advises a new id.
A tester of the first fix found two gaps. The same id with other polygons read as a new erasure, and after one by 0.2.0 the founding partitions counted as older, which is false in a restored cluster. Both now get that 409.

**Cost.** One more commit for each partition of an erasure. No partition can be erased while partition 0 is unavailable. Two entries of level 6. An erasure that is interrupted before the level rises must be finished under a new id.

**Test.** `LateRequestsIT`; `RecordedCutsTest.anErasureOfUncertainScopeIsRefusedWhereItWasNotMade` and `anIdOfOtherPolygonsOrOfAnEarlierReleaseErasesNothingBeyondItsScope`.
