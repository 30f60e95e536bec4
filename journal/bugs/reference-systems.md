# Declared reference systems were ignored (IN14)

> IN14

**How it showed.** Two UTM zones were one plane, and a system declared in a GeoJSON geometry was not seen.

**Cause.** Only whether a system is projected was kept, and only that of the outermost object.

**Fix.** `ReferenceSystemCheck` compares the projected systems of all the files of a command, sites included. GeoJSON is checked in every object. A
cluster records no system, so it cannot compare two commands' files.

**Cost.** One system under two different names is refused.

**Tests.** `ForeignParquetTest.filesOfDifferentReferenceSystemsAreNotOnePlane`, `MisreadInputTest.twoPlanesAreNotMixed`,
`MisreadInputTest.aReferenceSystemInAGeometryIsHeeded`.
