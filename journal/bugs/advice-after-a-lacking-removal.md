# An erasure's advice brought its drops back

> VO8, WF1, WF2, WI1

**Found by.** An independent tester of the operator's tools.

**How it showed.** An erasure could not reach a backup with lost batches, and advised sending those again. Under the same id it then exited with 0, and their drops stayed.

**Cause.** An erasure keeps the drops that arrive after it, and a lost batch arrives anew.

**Fix.** A stored backup shows that the batch is older than the erasure. If it came again only afterwards, and the partition has drops in that area, the backup still counts as lacking the removal: the command exits with 1, and asks for a new id.
To take those drops under the old id would break the promise that an erasure happens once. The first attempt did not look at the area, and so refused where the batch lay elsewhere; `StoredBackupsTest` caught that.
A tester of the fix found that it passed over an erasure which the backup has too (WF1), and yet refused later removals for one that had missed nothing (WF2). Such an erasure has missed drops only if it took fewer than it did there.
The next tester had it take as many other drops, from a new batch (WI1). So the counts are compared only if every change before it here was before it there.

**If no stored backup has the batch, no fix exists.** Nothing of it is left, so the cluster is in the same state as one to which that batch is new, and there its drops must stay.

**Cost.** A dry run for each such polygon. If the erasure is new since the loss, or follows a new change, and only truly later drops are in its area, the refusal is needless, and lasts until the backup expires. To tell those apart, the job would have to read the stored drops, which was not tried.

**Tests.** `ResentChangesTest.noErasureIsConfirmedThatALostBatchHasEscaped` and `norIfItHasTakenAsManyOtherDropsInstead`; `aLostBatchThatNoBackupHasEscapesNoErasure` and `norDoThoseInTheAreaOfAnErasureThatIsNewSinceTheLoss` are expected to fail.

## The comparison is gone (WF2)

A repeated erasure now [counts the drops that remain](repeated-erasure-left-drops.md) in its area, and exits with 1 if there are any. That needs no backup, and is exact, so release 0.4.0 deletes the comparison of orders above, with its dry run for each polygon.
A backup whose changes have all come again takes the cluster's state, in whatever order they came, and no later removal misses it. What is given up: an *unrelated* removal no longer fails as a sign that a batch has escaped. Only repeating that erasure shows it, as it does in a cluster without backups.
The tests named above now assert that such a backup holds nothing that the cluster lacks, and that a new erasure empties it.
