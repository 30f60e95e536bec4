# A backup without the catalog kept half an erasure, which its repeat did not finish

> LD5

**Found by** an independent tester.

**How it showed.** The catalog was down, and a data node died during an erasure. `depot backup` rescued the drops. After the restore the erasure was sent again, got 200, and left all its 40 drops.

**Cause.** The rescue could not finish the walk, and went on. The files had shard 0's receipt, and a restored receipt there stands for an erasure that has ended everywhere.

**Fix.** Before it pins, the node asks shard 0's replicas for an unfinished erasure. The cut names its receipt, and the backup leaves that out. The repeat is then new in shard 0, and [goes on to the shards that lack it](half-an-erasure-through-two-backups.md).

**Rejected.** Refusing the rescue, which may be the last chance for the drops. Leaving out every erasure since the seal: the repeat of an old one would take later drops from younger shards.

**Cost.** One more call for each cut. A rescue can still lack the end of an acknowledged erasure, if a leaf's leader dies before its followers have applied that.

**Tests.** `PartitionRestoresTest.anErasureThatARescueCannotFinishIsNamedAndItsRepeatCompletesIt`, `BackupCommandTest.aRescueLeavesOutTheReceiptOfAnUnfinishedErasure`.
