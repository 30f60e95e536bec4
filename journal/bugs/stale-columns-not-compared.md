# Stale columns were not compared with the geometry

> FI13, TL6

**Found by.** Independent testers of files and of clients.

**How it showed.** With two geometries, `lat,lon` 370 km from both were read. On a plane, Python saved a converted frame's unconverted `x,y`.

**Cause.** A comparison took exactly one geometry in the first row, and in Python the space `geo`.

**Fix.** Every column of a usual name is compared, and so are `x,y` beside a projected geometry. For Euclidean drops, Parquet's `x,y,z` are read before a geometry, which would lose `z`.

**Cost.** Each further geometry is parsed.

**Tests.** `MisreadFilesTest`, `QuestionInputsTest.degreesBesideAProjectedGeometryAreStale`, `test_geometry.py`.
