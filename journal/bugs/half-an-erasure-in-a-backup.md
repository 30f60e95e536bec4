# A backup in files held half an erasure

> SH4

**Found by** an independent tester.

**How it showed.** The node that took a backup's cut paused for 0.2 s while an erasure walked down 15 shards. The backup had it in shards 1, 6, 9 and 11. After the restore that erasure was sent again and acknowledged, and 16 of its 24 drops stayed. Only `Depot-Remaining` told. It took aimed pauses: 4 cuts of 277 with them, and none of 258 without.

**Cause.** Shard 0's version was compared before the other shards were pinned, so an erasure could begin between. A receipt from files has no order against the seal, and so passes no repeat on.

**Fix.** Shard 0 is pinned once more, after the others, and the cut counts only if it has not changed. The cut itself is now taken once, and not twice.

**Rejected.** Letting a restored receipt pass the erasure on: it would take later drops from the shards that opened after it.

**Test.** `RemovalWalksTest.aBackupsCutCountsOnlyIfNoErasureBeganOrStayedUnfinishedDuringIt`.
