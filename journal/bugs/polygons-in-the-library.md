# The library took any polygon

> PL6, KL9

PL6, KL9.

**How it showed.** A ring of `geo` points was read with its axes swapped. A ring that crossed itself, or a hole outside its shell, gave a plan for another area.

**Cause.** Only the commands and the API checked polygons, with JTS, on which the library may not depend.

**Fix.** `Polygon` refuses other spaces and numbers that are not finite. `KCenter` checks the rings with `PolygonTopology`.

**Cost.** A polygon with over 20 million pairs of overlapping edges is refused, much as the commands refuse it.

**Test.** `LibraryChecksTest`, and `PolygonTopologyTest`, which compares it with JTS.
