# A replica that forgot that it was outvoted (no id)

> no id

**How it showed.** By reading, and in a test. A running replica found that a majority had [committed another entry](differing-replicas.md), and restarted. It then ran on for good
with its own version of that entry, and no longer said so.

**Cause.** The start, which sets the files aside, made the comparison again from the disk. But a checkpoint had meanwhile let the replica trim that entry, whose digest was only in memory.

**Fix.** `ReplicaLifecycle` keeps the run's verdict. If the log no longer holds the entry, it sets the files aside on that verdict alone.

**Cost.** None. The verdict was not on the disk until the rename, which [a later fix](trimmed-differences.md) changed.

**Test.** `DifferingReplicaTest.aReplicaThatHasTrimmedTheEntryStopsToo`.
