# Fields in a row were as slow as a spiral

> KL18

Found in a review of the fix for KL18.

**How it showed.** With 5,000 fields side by side, as polygons or as the holes of one, a drop took 6,000 steps to test. That is enough for a question over many drops to be [refused](spiral-polygons.md), as if they wound around the drops.

**Cause.** `Area` put polygons and holes in order of their first y. In a row that is no order at all, so the bounds of every run held the drop.

**Fix.** They are put in Z-order. No point changes sides, since the order of rings changes no parity.

**Cost.** 5,000 long strips above each other take 250 steps in place of 30.

**Test.** `PolygonEdgeIndexTest.aDropIsTestedAgainstFewOfTheFieldsInARow`.

## A bug of this fix: nested polygons

Found in a review of the fix. Z-order could put the smallest first, and a drop was then tested against each until one held it. Over 8 million drops, 1,000 concentric discs counted 477 million tests, where 32bc6016 counted 40 million.
An erasure's limit is 200 million, so it was refused.

**Fix.** A polygon is sorted by the corner of the grid's cell that holds its start, and is two to four times as wide as the polygon is thick (twice its area over its perimeter). Within a cell the thickest comes first.
Thin polygons keep their order. Only the leader counts, before the erasure is logged, and no point changes sides, so every entry is applied as before.

| Tests for each of 50,000 drops | By y (32bc6016) | Z-order | Now |
|---|---|---|---|
| 1,000 nested discs | 12.4 | 50.1 | 8.6 |
| Nine nests of 300 | 34.7 | 26.5 | 9.7 |
| 3,000 large discs that overlap | 12.8 | 23.3 | 7.4 |
| 900 districts | 12.6 | 8.6 | 8.8 |
| 5,000 fields in a row | 1,308 | 31.6 | 31.6 |
| 500 concentric rings | 495 | 333 | 333 |

**Cost.** Up to 3% more tests for districts. The order is still a heuristic, so no count is promised for every shape.

**Tried and dropped.** Sorting by the middle of a polygon's box made diagonal strips of unequal length ten times as slow. Leaving holes out of the thickness cost concentric rings half as much again.

**Tests.** `SlowPolygonsTest.nestedDiscsCountAsFewTestsInAnErasure` and `PolygonEdgeIndexTest.polygonsOfEverySizeCanBePutInOrder`.
