# An edge at longitude 180 missed the drops at -180

> K28

**Found by.** A reviewer, by reading.

**How it showed.** An erasure or a plan's polygon left out a drop on its edge that was written with the other sign.

**Cause.** Polygons bound coordinates, and that meridian, like each pole, has several.

**Fix.** `Polygon.withSeams` adds polygons of no width under the other names, for plans, the allowed area and, from level 6, erasures. So logs and stored erasures mean what they did. The verifier has its own rule. Columns that no option names stay ignored, as the interface says, and a zoned timestamp of Parquet keeps no zone.

**Cost.** An earlier plan that missed such a drop no longer verifies.

**Tests.** `CountsOnceIT.anErasureWithAnEdgeAtLongitude180TakesTheDropsAtMinus180`, `QuestionInputsTest.anEdgeAtLongitude180HoldsItsPlacesUnderEveryName`.
