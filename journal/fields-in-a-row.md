# Fields in a row were as slow as a spiral

Found in a review of the fix for KL18.

**How it showed.** With 5,000 fields side by side, as polygons or as the holes of one, a drop took 6,000 steps to test. That is enough for a question over many drops to be [refused](spiral-polygons.md), as if they wound around the drops.

**Cause.** `Area` put polygons and holes in order of their first y. In a row that is no order at all, so the bounds of every run held the drop.

**Fix.** They are put in Z-order. No point changes sides, since the order of rings changes no parity.

**Cost.** Polygons that overlap deeply take more steps, and so count as more work in an erasure: 210 in place of 80 for 3,000 large discs, and 1,000 in place of 350 if they are nested. So do 5,000 long strips above each other, at 250 in place of 30.

**Test.** `PolygonEdgeIndexTest.aDropIsTestedAgainstFewOfTheFieldsInARow`.
