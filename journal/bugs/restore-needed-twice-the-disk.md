# A backup could not be restored onto the disks that had held it

> LM1

**Found by** an independent tester.

**How it showed.** Six disks of 480 MiB held 650 MB of drops three times, and were two thirds full. After a total loss the restore onto them failed, with two disks at 0 bytes free. 177 MiB of one were second copies of unfinished files.

**Cause.** Until a file is whole, checkpoints hold copies of its pieces, and the log holds the rest. All shards were sent together, so they peaked together. Below the reserve no file could end, and so nothing was freed.

**Fix.** `StagingTurns` lets a node stage an eighth of its bytes at once, or one shard. Once a large file is whole, its replica takes a checkpoint and trims the older ones. The same restore then peaked at 423 MiB, where the ingestion had reached 424; that is one run.

**Rejected.** A checkpoint that names a prefix of a growing file: copies and the scrub rely on files that never change.

**Cost.** Fewer large shards travel at once; that restore took 41 s on four busy cores. Restored shards are still placed by their number and not by their sizes, so disks that were nearly full may not take them.

**Tests.** `StagingTurnsTest`, `StoredPartitionTest.aLargeFileThatIsWholeAsksForTheCheckpointThatFreesItsPieces`.
