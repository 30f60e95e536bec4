# Beside an omitted replica, a batch was acknowledged before the catalog knew of it

> TF3

**Found by.** An independent tester of the replication core.

**How it showed.** On five machines, one replica had been away for 30 s. The other two saved a batch and died at once. One disk was emptied, and the other put back. A complete plan had 30 of 40 drops.

**Cause.** A leader that had omitted a member committed with no mark, and told the catalog once a second. Until then no third machine knew of the batch.

**Fix.** Such a commit waits for its mark, like one beside a member that is merely late. The leader does without only once a mark has timed out and none has been answered for 2 s more, which outlasts a change of the catalog's leader.
The status then says so, and the first answer marks all that was committed meanwhile. No message changes.

**What remains.** What is committed during such an outage can still be lost in silence, if both disks fail before it ends. [That is the price of ingestion without the catalog](../decisions/two-machines-alone.md#writes-beside-an-omitted-replica).

**Cost.** One commit of the catalog for each write, while a replica is omitted. Five nodes of ten partitions had one node dead, and took batches of 100 drops, over half of them in one partition.
The builds ran in turn, on 13 cores that other work shared. That varied more than the builds differ, so these show only that a write is slower.

| Three runs | Before | After |
|---|---|---|
| One writer, median | 18.9, 12.6 and 4.7 ms | 25.4, 15.3 and 21.2 ms |
| Sixteen writers, median | 52, 53 and 14 ms | 98, 49 and 57 ms |
| Sixteen writers, batches a second | 272, 270 and 1,011 | 151, 291 and 256 |
| The first write after the catalog's death | Up to 0.03 s | 4.0 to 4.3 s |

**Tests.** In `WitnessTest`: `anEmptyDiskAndAnOldOneGoOnAndRecordTheirLoss`, which no longer waits for the mark, and `besideAnOmittedMemberOnlyAnOutageOfTheWitnessLetsAWritePrecedeItsMark`. The lab's case `TF3` uses real processes.
The model, as `TWO_FAULTY_DISKS`, found the old rule's loss at once, and none with the new one in 200,000 schedules. `WitnessTest.twoFaultyDisksLoseNothingSilentlyThoughTheWitnessWasDown` is still expected to fail.
