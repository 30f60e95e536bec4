# A backup that an erasure overtook could not be retracted from

ST7, in part.

**How it showed.** An erasure took drops from a partition while `depot backup` copied it. The command warned, and exited 0. After the restore, every retraction of a restored batch there was refused.

**Cause.** A partition keeps only the latest erasure of each polygon, so it cannot give the [history](erasures-in-backups.md) of a version from before one. The command gave up at once.

**Fix.** It copies that partition again, at its new version, up to four times in all. Below format level 3 there is no history to be had, so it does not.

**Cost.** The time of those copies. A partition with over 32 MiB of polygons is copied four times in vain. If every copy is overtaken, the backup still has all its drops and ids, and warns as before: failing would leave no backup at all.

**Test.** `BackupThroughProxyIT.aBatchCanBeRetractedFromABackupThatAnErasureOvertook`.
