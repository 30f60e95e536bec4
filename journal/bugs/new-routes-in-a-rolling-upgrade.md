# New relay routes and restored images did not wait for their format level

> Never released

**Found by.** A reading of all changes since 0.4.0, for what its nodes would misread.

**How it showed.** Only in a test: a node that was asked as a gateway of 0.4.0 answered for a part of its zone.

**Cause.** Both changes were written while level 7 was unreleased. A root of 0.4.0 sends all of a zone's tasks to one gateway, where the new limit on detours allows 24 nodes. And `depot restore` gave a middle shard one more version than 0.4.0's command, so neither could resume the other's work.

**Fix.** Both wait for level 8.

**Cost.** During an upgrade, relays have no limit on detours, as in 0.4.0. A restore must be finished before the level rises.

**Test.** `AggregationTreeTest.belowLevel8ANodeWithNoChildrenPassesOnTasksForItsWholeZone`, `BackupPartitionTest`.
