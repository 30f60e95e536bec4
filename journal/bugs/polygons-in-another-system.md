# A polygon's reference system was ignored

> TC5

TC5. A tester of the clients found it.

**How it showed.** The drops were in UTM zone 32, and `--exclude` named an area in zone 33, or in degrees. Both files said so. The plan left out the wrong drops, or none, and exited with 0.

**Cause.** Files of drops and of sites were compared, but the reader of polygons never looked at `crs`.

**Fix.** The systems that polygons declare go to the same `ReferenceSystemCheck`. They must agree with each other, and with the drops and sites of a plane. The usual systems in degrees count as one.
A file that declares nothing is still taken as it is, and a cluster has no system to compare with.

**Test.** `MisreadInputTest.polygonsOfAnotherReferenceSystemAreRefused`.
