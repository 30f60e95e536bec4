# An erased address stayed in a refusal

> LI1, RO3

**Found by** independent testers of limits and of road maps.

**How it showed.** After a purge, the catalog and a log still had "the candidate site at [...] is off the map".

**Cause.** Positions were taken out of refusals by matching two sentences, and this was a third.

**Fix.** `Positions` knows a position by its form, in any sentence. A purge also cleans the notes of 0.2.0, with an entry of level 6. The logs that 0.2.0 wrote are not changed.

**Cost.** An asynchronous refusal no longer says which site is off the map.

**Test.** `PlanJobRunnerTest.noNoteGetsAPositionAndAPurgeCleansThoseOfAnEarlierRelease`.
