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

## Every such commit now waits

The outage above was the last way for two faulty disks to hide a loss while all three replicas answer. [No protocol](../decisions/two-machines-alone.md#writes-beside-an-omitted-replica) lets two machines write alone and also notices that, and a delay is allowed where a loss is not. So the third row of that table is built.

| Option | Verdict |
|---|---|
| Delete only the branch that commits without the witness | A member would still be omitted after 30 s, for nothing. It would not count at a start, and could not pin or rebuild |
| **No leader omits anybody** | Built. It is what a new leader did for its first 30 s anyway, so no message or rule is new, and 0.3.0 can run beside it |
| Delete the field `omitted` too | A leader of 0.3.0 sets it during an upgrade, and its disks hold it. Starts must go on honouring it |

**Cost.** While the catalog is down, a partition that lacks a replica takes no write, however long that has been away. One that lost its replica less than 30 s before had always waited (K46), so that stall is now the promise, and its tests assert it.
A start beside one silent member no longer waits merely because the other had been away for 30 s.

**Could it deadlock?** The catalog has no witness, and neither its start nor a declared loss goes through a partition's log. `RepairIT` leaves two of five machines with a write waiting, and brings the catalog back in both ways: by a restart, and by one empty machine with `admin lost` for the other two. (A first version only declared all three lost, and failed: that has never given the catalog a majority.)

**Tests.** `WitnessTest.besideAMemberThatHasLongBeenAwayEveryWriteWaitsForItsMark`, and the lab's `TF3b`. The tests of an omitted member now plant the record that 0.3.0 would leave, with the mark behind the log.
The model keeps the permit under `THREE_DISKS`, since a leader of 0.3.0 may be in the group; `TWO_FAULTY_DISKS` is the present rule.
On release 0.3.0, `TF3b` has its batch saved, and then a complete plan of 20 of 30 drops. With the change the batch waits, and the plan has 20 of 20.

| Run | Result |
|---|---|
| Five nodes of 0.3.0 omit a replica, and save a batch with the catalog down. All restart with this version, one holder emptied | The group waits for the other holder, and then has 30 of 30 drops |
| `lab/upgrade-from` 0.3.0, three nodes under traffic | 2,070 batches, 97 plans, no violation |
| `lab/run faults --one --seed 1 --rounds machine-then-zone,reboot-during-repair`, once, with over 100 runnable threads on 32 cores | Nothing lost in 7,150 batches, but **four partitions missed the 20 s for a write** after the zone's loss. Partition 6 was being rebuilt: its seal came after 14 s, and its move 9 s later. No member had been silent for 30 s, so 0.3.0 would have omitted nobody either. We suspect the overload, and have not shown that |
