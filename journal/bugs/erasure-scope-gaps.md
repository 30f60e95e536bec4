# An erasure missed an added partition, or took its later drops

> VO2, VO4, VG1, VG4, VG4b

**Found by.** An independent tester of the operator's tools.

**How it showed.** An erasure that every partition had refused later exited with 0, and left the drops of a partition that had been added in between. After a restore that lacked its receipt in partition 0, an erasure that was sent again took 30 later drops from an added partition.

**Cause.** The catalog recorded the scope before partition 0 had accepted anything. And only those two knew it.

**Fix.** The catalog hears after partition 0 has accepted. Before a partition opens, it gets a receipt for each erasure that the catalog knows, which its backups keep. `depot backup` copies partition 0 again if partitions were added meanwhile.
The catalog keeps 128 erasures, and none from before a restore, or of 0.2.0. Only partition 0 knew of the others, so one that was sent again after a restore without it still took later drops (VG4).
Exempting from those too cannot work: an erasure's receipt looks like a batch's, and partitions that 0.2.0 added are open already. So the abandonment leaves a note in every partition that has drops, and such a partition refuses an unknown erasure that would take some.
A new erasure must still pass, and be safe to repeat. Its id shows that it is new, by beginning with the end of the cluster's identity. The first attempt used the start, which is a time, and the same for two clusters founded within a minute.
A restore that 0.2.0 abandoned left no note (VG4b). The catalog still lists its partitions, so each new leader of the catalog looks once, and makes the notes if 0 is among them (`LostErasureIds`).
A last note in partition 0 says that this is done; without it, every restart would blame the partitions that have been filled since. To hold the format level back until then would have needed no note, but tied an upgrade to every partition.
At first those receipts passed for batches that a restored cluster lacked, and kept removals from their backup (VG1).

**Cost.** A log entry of format level 6. A partition that is added after an erasure begins at version 1. An erasure under an id of the caller's takes one more commit in each partition.
After such an abandonment those ids need the prefix for good, and the abandonment needs every partition.

**Tests.** `ResentChangesTest.anAddedPartitionsOwnBackupKnowsTheErasuresThatCameBeforeIt`; `RecordedCutsTest.afterARestoreWithoutPartition0OnlyANewErasureTakesDrops`; `lab/tests/known_issues/run VO2 VO4 VG4`.
