# Fields in a row were as slow as a spiral

Found in a review of the fix for KL18.

**How it showed.** With 5,000 fields side by side, as polygons or as the holes of one, a drop took 6,000 steps to test. That is enough for a question over many drops to be [refused](spiral-polygons.md), as if they wound around the drops.

**Cause.** `Area` put polygons and holes in order of their first y. In a row that is no order at all, so the bounds of every run held the drop.

**Fix.** They are put in Z-order. No point changes sides, since the order of rings changes no parity.

**Cost.** Polygons that overlap deeply take more steps, and so count as more work in an erasure: 210 in place of 80 for 3,000 large discs, and 1,000 in place of 350 if they are nested. So do 5,000 long strips above each other, at 250 in place of 30.

**Still open: nested polygons.** Z-order can put the smallest first, and a drop is then tested against each until one holds it. Over 8 million drops, 1,000 concentric discs count 477 million tests, where 32bc6016 counted 40 million.
An erasure's limit is 200 million. With 100 discs it is 85 million for 25, and with 900 districts 29 million for 18. `SlowPolygonsTest.nestedDiscsCountAsFewTestsInAnErasure` is expected to fail.

**Test.** `PolygonEdgeIndexTest.aDropIsTestedAgainstFewOfTheFieldsInARow`.
