# A comb held a planner's slot

> KL18

KL18.

**How it showed.** Every drop under a comb was tested against half of its edges, so a question took until it was refused, and over files many minutes.

**Cause.** `PolygonEdgeIndex` counted each edge that a ray from the drop crosses.

**Fix.** A run of edges whose bounds do not hold the drop counts as one line between its ends, which is exact. The bounds are a box and a strip along the longest edge, so the teeth may lean.
For 5,000 drops under 48,000 edges, 123 million tests became the equivalent of half a million.

**Cost.** No answer changes. An erasure by a comb is no longer refused, and during an upgrade a replica of an earlier release applies it as slowly as ever.

**A bug of this fix.** Every skipped run counted as eight tests towards an erasure's limit. With 900 districts in no order, a drop counted 1,150 tests in place of 17, so the erasure was refused
beyond 170,000 drops in a partition, a second's work. Now the line of a skipped run counts as one test, as an edge does, and so does a strip within one ring that is tested in vain. `Area` also puts polygons
[in order](fields-in-a-row.md), so that a ray passes few runs. Those districts count under 18 tests a drop, and a spiral about as many as before combs were mended (`PolygonEdgeIndexTest.districtsInNoOrderCountAsFewTests`).

**Spirals.** A polygon that winds around a drop thousands of times, or thousands of long polygons across each other, are as slow as before, and are [refused at once](spiral-polygons.md) over many drops.

**Tests.** `PolygonEdgeIndexTest.aDropIsTestedAgainstFewOfTheTeethOfAComb`, `PolygonEdgeIndexTest.skippingEdgesChangesNoAnswer`. `HeavyQueryTest` and `StoreLimitsTest` need a slow polygon, and now use a spiral.

**Cost in counted work.** Some ordinary shapes count more tests for each point than at fe77defe, and so reach an erasure's limit sooner: 4.5 for 1.0 with a circle of 20,000 vertices, 4.7 for 2.4 with a jagged coast,
and 13.5 for 9.6 with 900 districts in a grid. No refusal was seen.
