# In a restored partition, a retraction of dated drops stopped all writes

> TB9

**Found by** an independent tester of backups.

**How it showed.** While 500,000 dated drops were retracted from a restored partition, it took no batch for 26 s.

**Cause.** After a restore, a retraction looks its rows up in every run, inside the log. For each place that a run lacked, `RankCursor` ran off the end of its leaf, and unpacked it again.

**Fix.** The cursor stays in its leaf while the places fall there, and unpacks none whose box lacks the place. The answers are the same, so no format changes.

**Cost.** None. The look-up itself remains, as for undated drops.

**Tests.** `DatedSegmentTest.placesThatASegmentLacksAreLookedUpWithoutADescentForEach`.
