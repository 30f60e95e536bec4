# A killed `depot erase` had not printed the id that its second run needs

> RM9

**Found by** an independent tester.

**How it showed.** Killed after 16 of 24 partitions, `depot erase --expect 36000` was refused when it ran again: it would take 12,000.

**Cause.** Only under the same id does a run count what the first has taken. The id was printed at the end, and the manual did not say that it was needed.

**Fix.** It is printed before the first change, and the manual and `--help` say so. An id derived from the polygons and the count was the other way; a later run with the same figure would then be taken for a repeat, and leave its drops.

**Cost.** A run that is refused prints its id too.

**Test.** `GuardedRemovalsIT.theTotalOfAllPartitionsIsJudgedToo`, `GuardedRemovalsIT.anInterruptedErasureGoesOnUnderItsIdAndItsTotal`.
