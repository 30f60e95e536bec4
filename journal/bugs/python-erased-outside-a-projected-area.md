# Python erased drops outside a projected area

> FI1

**Found by.** An independent tester.

**How it showed.** For a square of 100 km in UTM, `erase` took all 5 drops 100 m outside it, and left all 21 drops 100 m inside. A dry run said 5 too.

**Cause.** `to_crs` moves only the vertices. An edge that is straight in a projection is curved in degrees, here by 238 m.

**Fix.** `_polygons.py` halves each edge to 10 cm, as `ProjectedRing` does for the commands. An area in degrees is refused for a Euclidean cluster, as points are. No other call converts an area: `plan(within=)` takes only GeoJSON, and points have no edges. A refusal was the other option, but users would then call `to_crs` themselves, and lose the same drops.

**Cost.** The same square has 152 vertices in place of four.

**Test.** `python/tests/test_polygons.py`.
