# A corrected file counted a row twice under its own id

> CN10

**Found by** an independent tester.

**How it showed.** One row of a file was alone in region 2. That was corrected to 3, and the file sent under its id again: "Saved 1 new row".

**Cause.** The command compared only the partitions that the new file feeds.

**Fix.** If a file has a load under its id in some partitions and none in others, the command lists that id everywhere. It refuses if a partition that it does not feed has one.

A file whose rows have all moved to new partitions still counts again. It shares no load with its first sending, and so looks like a second file under the night's id, which is allowed.

**Cost.** One more listing, which needs every partition, and only for such a file.

**Test.** `WholeLoadsIT.aRowThatHasMovedToAPartitionOfItsOwnIsRefusedUnderItsFilesId`, and the lab's `CN10`.
