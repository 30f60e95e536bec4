# No restored load could be retracted after an erasure

> ST7

ST7.

**How it showed.** If one drop of a partition had been erased before its backup, `depot retract` refused every load that was restored there. A retraction that was half done could never be finished.

**Cause.** A retraction must pass over those of its drops that an erasure took, so it needs the polygons that were erased after its batch. A backup had neither the polygons nor that order.

**Fix.** A backup of such a partition has one more file, with its `ErasureHistory`. The records look like receipts, so they are paged, restored and stored by the same code, and no format of the log or the disk changes.
A strict retraction of a restored batch reads them. The next backup carries them on. If a record is missing, the retraction is refused as before.

**Cost.** Backups now hold the erased polygons, which may be drawn closely around an address, and the export token can read them. Each batch of such a partition takes 36 bytes more in the backup, and a second receipt
after the restore. `backup.json` has one more optional field. A backup that [erasures keep overtaking](overtaken-backup.md), or that would hold over 32 MiB of polygons for a partition, has no history there, and exits with 1.

**Test.** `ErasureHistoryTest` checks retractions over 25 restores in a row against a model. `RemovalsIT.aBackupRemembersRemovals`.

**A bug of this fix.** `depot restore` sent the records to a cluster of the release before, which took them for batch ids and put them in its own backups. The restore of such a backup into
this release could never end, since the batch ids did not match. Below format level 3 the command now leaves the records out, and warns (`RestoreCommandTest`).
