# After a restore into more partitions, the others took expired drops

> BA2, RE2

**Found by** two independent testers.

**How it showed.** After a restore of two partitions into three, a batch of an expired month got 409, 409 and 200. Both kinds of backup did it.

**Cause.** A partition got the others' expiry only when it opened, and a new cluster has none then.

**Fix.** A restore gives every other planned partition the earliest of the restored expiries. One partition's restore ends only after that, so an interruption cannot leave it out.

**Cost.** None.

**Tests.** `ClusterBackupsIT.aRestoreFitsAClusterThatHasAnotherPartitionAndAnotherMap`.
