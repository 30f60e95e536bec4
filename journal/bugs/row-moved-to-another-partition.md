# A corrected file counted a row twice under its own id

> CN10

**Found by** an independent tester.

**How it showed.** One row of a file was alone in region 2. That was corrected to 3, and the file sent under its id again: "Saved 1 new row".

**Cause.** The command compared only the partitions that the new file feeds.

**Fix.** If a command has a load under its id in some partitions and none in others, it lists that id everywhere. It refuses the files that add a partition if a load of that id is left out, or has other rows.
At first each file was judged alone. The tester showed that this missed a Hive export, where a file has one partition.

A command whose rows have all moved to new partitions still counts again. It shares no load with its first sending, and so looks like a second one under the night's id, which is allowed. Files that are named by their partitions are not compared with one another.

**Cost.** One more listing, which needs every partition, and only for such a command.

**Test.** `WholeLoadsIT.aRowThatHasMovedToAPartitionOfItsOwnIsRefusedUnderItsFilesId` and `soIsOneThatHasMovedToAnotherFileOfAHiveExport`, and the lab's `CN10`.
