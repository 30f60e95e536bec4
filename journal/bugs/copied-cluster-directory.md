# A copy of a local cluster acted on the original (IN3)

> IN3

**How it showed.** After `cp -r live copy`, `depot up --dir copy` ran on the original's data, so an erasure rehearsed there took 5,000 of the original's 5,001 drops. `down` on the copy stopped the original.

**Cause.** `cluster.json` has absolute paths, and both commands trusted them.

**Fix.** `LocalCluster` refuses both unless the nodes' directories lie in the one that was named; a link to it will do. A moved directory is refused too, where it used to found an empty cluster at the old place. Rewriting the paths was weighed and rejected: the copy has the original's identity and knows its addresses, so the two would mix.

**Cost.** A moved directory needs its paths corrected by hand.

**Test.** `UpAndDownIT.aCopyOfTheDirectoryNeitherStartsNorStopsTheOriginal`.
