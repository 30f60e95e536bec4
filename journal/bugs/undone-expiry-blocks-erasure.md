# An undone expiry kept an erasure from a backup

> RC1

**Found by** an independent tester.

**How it showed.** A mistaken expiry was undone as the manual says: the backup before it was restored, and the later batches were sent again. `depot erase` then exited with 1, since the later backup had "batches that this cluster lacks", and that backup kept the erased drop.

**Cause.** A backup of another history is replaced only if the cluster has every change of it. The expiry's receipt counted as one.

**Fix.** Expiries are left out of that comparison. A history that lacks one has lost no drop. `ExpiredDropsInBackupsTest` has the case.
