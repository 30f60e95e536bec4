# A sealed shard 0 lost a load's closing, and nothing said so

> LD4, the rest

**Found by** an independent tester, by reading.

**How it showed.** Shard 0 went back to before a load was closed. The load was listed as open, while the other shards, which had been fenced, refused its batches.

**Cause.** A closing makes no version, so no mark of the catalog covers it.

**Fix.** Once a minute the leader of a sealed shard 0 compares its open loads with their shares. A share only ever follows shard 0, so one that is closed at the same revision proves the loss, which is then recorded. The acceptance counts the load again, and leaves it open.

We did not close it again unasked. A share does not say whether the load was closed or had all its rows, so a load whose rows a child had lost too would have passed for finished.

**An opening with no saved batch** is in no other shard, so no running node can know of its loss. No row is lost or doubled: its next batch is refused, and a new opening is judged anew.

**Cost.** A commit in each shard, once a minute, for each open load of a split partition.

**Test.** `LoadReconciliationTest.aClosingThatShard0HasLostIsFoundUntilTheShardsAgreeAgain`.
