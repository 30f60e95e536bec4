# A load that was listed as it ended had an old count

> In a partition that has split

**Found by** an independent tester's recorder.

**How it showed.** A load with 30 acknowledged rows was listed as `retracted` with 0, in 3 listings of 120 that raced its retraction. A second `depot retract` would take that for done. A closing gave `complete` with too few rows. The next listing was right, and so were plans.

**Cause.** A listing reads shard 0, counts the shards, and reads again. Shard 0 ignores a count for an earlier state, so if the load changed in between, the second read had its new state with the old rows.

**Fix.** Such a load is in the stage `FENCING`, which only a count ends. The listing counts those and reads again, up to 16 times, and then answers 503.
A listing by state also reads again if its first page had an unfinished load that has ended since. It used to return that page.

**Test.** `LoadWalksTest.aListingHasNoOldCountIfALoadEndsDuringIt`.
