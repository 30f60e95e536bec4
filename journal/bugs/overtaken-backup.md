# A backup that an erasure overtook could not be retracted from

> ST7

ST7, in part.

**How it showed.** An erasure took drops from a partition while `depot backup` copied it. The command warned, and exited 0. After the restore, every retraction of a restored batch there was refused.

**Cause.** A partition kept only the latest erasure of each polygon, so it could not give the [history](erasures-in-backups.md) of a version from before any erasure. The command gave up at once.

**Fix.** Copying the partition again was not enough: under a stream of erasures every copy was overtaken. So a replica now remembers, for each polygon that it has erased since its start, the erasure before the latest.
It can then give the history of an earlier version, unless one polygon has been erased twice since, or it has loaded a checkpoint from after the erasure. Only then is the partition copied again, up to four times in all.
If all four lack the history, the command exits with 1. It keeps the backup, which has all its drops and ids. Below format level 3 there is no history to be had: it copies once, warns, and exits with 0.

**Cost.** One more entry on the heap for each such polygon; no format changes. The time of further copies, which a node of 32bc6016 still needs after any erasure. A partition with over 32 MiB of polygons is copied four times in vain, and its backups exit with 1.

**Tests.** `ErasureHistoryTest.aBackupThatErasuresOvertakeHasTheHistoryOfItsVersion` and `theHistoryOfAnEarlierVersionIsRightOrAbsent`. `BackupThroughProxyIT.aBackupIsWholeThoughErasuresOvertakeEveryCopy`,
`aBatchCanBeRetractedFromABackupThatAnErasureOvertook` and `aBackupThatLacksItsErasuresIsKeptButPartial`.
