# Losses beyond the fault model went unnoticed

> KL1d

**Who found it.** A reader of the list of known limits.

**How it showed.** On three machines the catalog's records are on the partitions' disks. When those were put back, a loss of any age was silent.

**Cause.** Nothing outside the cluster was asked.

**Fix.** With a backup store, the node that keeps the schedule compares the partitions with the newest backup, once in each process (`RollbackCheck`). A version that the backup has, the partition lacks and the catalog's records have not reached is recorded, and the partition is `missing` until `accept-loss`.

**Cost.** One more reading of a backup's list of files.

**What remains.** The check comes about 10 s after the start, so a plan may be issued before it, and one that records a later version hides the loss. What is newer than the backup, and the catalog's own plans, are lost in silence. With no store there is no fix: the disks are those of a cluster that lost power when they were copied.

**Test.** `RecordedCutsTest.aLossThatOnlyABackupShowsIsMissingUntilItIsAccepted`.

## Two others, which stay open

**[Two faulty disks](second-faulty-disk.md).** The batches cannot come back. With a witness their loss is [now recorded](given-up-in-silence.md), but for those that were committed without an omitted member while the catalog was down ([TF3](acknowledged-before-the-mark.md)).
The disks and the catalog are then the same as if nothing had been sent and one disk were emptied, which must need no operator. To wait for each mark would close it, but such a partition is promised to take writes without the catalog. `WitnessTest.twoFaultyDisksLoseNothingSilentlyThoughTheWitnessWasDown` is expected to fail.

**[A lost node beside an old disk, and a newcomer that no map knows](forgotten-newcomer.md).** With a witness, the start is now short of the mark, and waits for the catalog's hosts. With none, the suggestion was to add a newcomer only once every old member has synced a map that names it.
But the one sound disk in that schedule is the leaver's, and the leaver of a repair is dead: no repair could begin. Any fewer members are just the lost node and the old disk.
