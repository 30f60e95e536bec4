# The check of power losses failed if its node missed the founding

> DiskFaultsIT

**Found by.** A run of `DiskFaultsIT` on crowded cores.

**How it showed.** Of 11,413 states of a disk, 63 were reopened as damaged, all during the founding of a partition.

**Cause.** The traced node's peers had founded the group first, so it copied from them. A blank replica of a running group may have been emptied, and so marks itself as needing repair until its copy is whole. The check allowed that only after it had done damage itself.

**Fix.** It allows it during the founding too, but only if the node's log shows that it copied that group, and the state has that mark. From the first write on, nothing has changed.

**Cost.** None.

**Tests.** `DiskFaultsIT`. Nothing forces that race.
