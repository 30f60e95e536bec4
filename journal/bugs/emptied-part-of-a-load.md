# An emptied file went unnoticed among the parts of one load

> A3

**How it showed.** An independent tester ingested a directory in which one partition had two files, and then overwrote another partition's file with a bare header. `depot ingest` and `depot retract` both exited with 0, and the retraction left that partition's drops.

**Cause.** Once any partition has several files, all count as one, under the first one's name. The check for files with no row looked only at that name.

**Fix.** `FileLoads` notes which files have rows before it joins them.

**Test.** `NamedLoadsIT.aPartitionsEmptiedFileIsNoticedAmongThePartsOfOneLoad`.
