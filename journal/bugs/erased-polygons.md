# The polygons of erasures filled the heap

> ST2

ST2.

**How it showed.** After 170 erasures of one polygon of 50,000 vertices, the dry run of a retraction ended the replicas' nodes, and again at every start.

**Cause.** A retraction indexed every later erasure at once, inside the log. Each erasure kept its own copy of the polygons, and a merge indexed them again for each run.

**Fix.** Equal polygons are one object in a process, and a checkpoint keeps only the latest erasure of each. A retraction indexes about 50,000 vertices at a time, and a merge indexes each polygon once. From format level 3, a partition refuses new polygons beyond a million vertices.

**Cost.** That limit, which is 20 distinct erasures of the largest size. A restore into a new cluster empties the table.

**Test.** `StoreLimitsTest.aPolygonThatIsErasedEveryNightIsKeptAndIndexedOnce`, `StoreLimitsTest.aMergeIndexesEachPendingErasureOnce`, `StoreLimitsTest.erasuresWithNewPolygonsAreRefusedBeyondALimit`.
