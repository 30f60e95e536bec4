# The catalog keeps a record of each partition

> A partition that does not descend from its recorded version and digest, or that a restore has not finished, is missing

**Problem.** Two plans were called `complete` and were far too good.

- A plan covered a far drop. One disk of its partition was then emptied, and a second put back. The next plan was refused because "other plans with newer drops came first".
  After one more batch it gave 750 km where the truth was 2,509 km, and the status was `healthy`. The catalog kept only each partition's highest published version, and compared digests only after `admin lost`.
- The nightly plan was published in the middle of a restore, on 7.7 of 16 million drops: 171 km, where its sites reach 1,598 km. Nine partitions had saved no row yet, so they were not even in `openLoads`.

Both have one cause: a partition that answers was taken to be whole, and only the partition was asked.

**The choice.** `PartitionRecords`, in the chain of plans, keeps *marks*: a version and its digest. A plan's own entry moves them to its cut, and each member of the catalog does so once a minute.
It also lists the partitions that a restore has yet to finish. `Comparison` holds the one rule by which plans, the status and exports call a partition missing.

## Where the comparison goes

| Option | Cost on a plan's last step | |
|---|---|---|
| Read the marks, and send them down with the pin | One commit of the catalog, about 100 ms between zones | No |
| Send them with the leader's clock, which needs no commit | None, but 20 KB on that reply for 1,000 partitions, from a leader that may not have applied its log | No |
| Read them once for each request | None, but a search may last an hour, and a plan that was published meanwhile would not count | No |
| Compare at the catalog | It cannot: only a replica knows the digest of an earlier version | No |
| **Read beside the pin, compare beside the reservation and the audit, and wait before publishing** | None while the comparison is quicker than the audit, which takes the same tree. The entry grows by 27 bytes for each changed partition | Chosen |

Those costs are reckoned, not measured. A partition whose only mark is its pinned version is not asked. If a comparison finds a missing partition the planner starts again, and its pins then wait.
So a refusal comes at once with its reason, and the planner's own code knows nothing of records.

## No false alarm

- **A replica that is behind a mark** proves nothing. It pins the group, after the marks were read, and answers only once it has that version.
- **A mark may be ahead of a cut,** since the two are read side by side. So marks are compared with what the replica has now, and the replica must also have the cut.
- **Removals and purges** keep every receipt, and so every digest. `Cut.descendsFrom` could not serve: it is false across a removal.
- **Plans of level 4** left versions without digests. Those count as marks that any digest matches.

## No evidence erased

The first sketch kept one mark for each partition. But a plan that read the marks before another was published, and pinned after a loss, would overwrite the only mark that shows it.
So a mark gives way only to one that was compared with it, by a serial number, and the rest stay until the next comparison. That plan can still be published; the next one is not.

Pins were the obvious means for the periodic record. But a partition keeps 256, so with steady batches the nightly plan could no longer be verified after about four hours. The record asks the leaders, and writes nothing to their logs.

## Accepting a loss

Lowering the catalog's floor would let a version fall from one plan to the next, which the interface forbids. So the partition skips past its newest mark with empty versions, and that version becomes its mark.
Sending the same batches again also ends the alarm, if nothing else came between: the digest is then the same.

## Restores

A partition that refuses pins while its restore is open would be silent about the partitions that are not opened yet, and could give no reason. So `depot restore` lists them all in the catalog first, and each leaves
the list when it closes its load. An open restore load counts too, for a client that does not announce it.

A scheduled question that allows a partial plan at first tried again for ten seconds, and then blamed slow nodes. It now ends at once; the schedule waits, and counts its six hours from the restore's end.

## What it replaced

A declared loss marked up to eight plans, whose bodies the status read and compared, until the operator deleted them ([reused versions](../bugs/reused-versions.md)). That is gone, and so is the cache of digests that it needed.

## What remains

- Changes since the last record, up to about a minute's, can still be lost without notice. So can those of a time in which the catalog had no leader.
- An export goes on if the catalog does not answer, since that is when drops must be rescued. It is then not compared, and says so. At first a backup exited 0 all the same, so two seconds without a catalog let one with a loss pass for whole. It now exits 1, and is kept.
- If the catalog's own disks are put back with the partition's, as they are on three machines, the record goes with them.

**Tests.** `RecordedCutsTest`, `PartitionRecordsTest`, `LostBatchesIT`, `BackupRestoreIT.anInterruptedRestoreLeavesItsPartitionsMissingUntilItIsResumedOrAbandoned`, `NightlySchedulerTest.theDayOfARestoreGetsItsPlanWhenThatEndsHoweverLate`.
