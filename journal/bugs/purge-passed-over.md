# A purge exited 0 and left removed drops on disks

> ST9, KL12

ST9, KL12.

**How it showed.** It said "Nothing to purge" while logs held the rows of a retracted load that had saved nothing, or a batch that was sent again after a restore. By reading, it also passed over a replica that was on a disk, not running, and no longer in the map; and over a node that joined after it began.

**Cause.** A partition was purged only if a removal had taken drops from it. A node answered for the replicas that ran or were assigned. The command listed the nodes once for each round.

**Fix.** A partition with a retracted load or a restore is purged too. A node names any replica on its disk that does not run. The command lists the nodes for every sweep, and ends after two in a row that find nothing.
A purge is refused below format level 3, since a node of an earlier release would confirm it with all of these faults.

**Cost.** Each purge writes 5 MB to the log of every restored partition. There is no purge during the upgrade to level 3.

**Test.** `RemovalsIT.aPurgeTrimsALogThatHoldsTheRetractionOfALoadThatSavedNothing`, `RestoresInStoreTest.aRestoredPartitionIsPurged`, `RemovalsIT.aPurgeReportsAReplicaThatIsOnTheDiskAndDoesNotRun`, `PurgeCommandTest`, `PartitionHostTest.noPurgeBeginsWhileAMemberMayPassOverRemovedDrops`.
