# `compare --url` left out added partitions

> LE1

**Found by.** An independent tester who followed up leads.

**How it showed.** Through a node that was cut off while partitions were added, it compared 200 of 400 drops, and reversed the verdict.

**Cause.** It took the number of partitions from that node's own map.

**Fix.** It asks for the number that the catalog confirms.

**Cost.** It fails while the catalog is down.

**Tests.** `CompareOnClusterTest`.
