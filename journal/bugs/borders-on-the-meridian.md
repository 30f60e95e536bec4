# Borders that were cut at the 180th meridian were refused

> FI10

**Found by.** An independent tester.

**How it showed.** Natural Earth reaches 180.00000000000006. An island that was cut in Fiji's grid was told to be cut there.

**Cause.** No rounding error was allowed, and a projected vertex on the meridian converts to 180 or -180 by chance.

**Fix.** A vertex within 2 cm is on the meridian, on the side of the one before. That alone was not enough: the meridian is curved in the projection, so the middle of the cut lay beyond it. An edge between two such vertices is therefore not halved.

**Cost.** None.

**Test.** `AmbiguousFilesTest.aBorderARoundingErrorBeyondTheMeridianIsOnIt`, `ReferenceSystemsTest.aProjectedIslandMayBeCutAtTheMeridianButNotCrossIt`.
