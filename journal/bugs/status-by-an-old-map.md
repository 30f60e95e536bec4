# A node that had been paused counted a split partition by its old map

> LD12

**Found by** an independent tester.

**How it showed.** A node was paused while a partition split and took 1,000 drops. Asked for the status as it woke, it said `healthy`, with 10 of the 1,010.

**Cause.** The status counted the shards in the map that it began with. Its search for losses met the seal and fetched the new map, by which nothing was amiss.

**Fix.** If the map has gained shards by the end, the status is collected once more. If over half of its time has gone, it lists that as a problem instead. To confirm the map first would have cost every status a commit of the catalog, and a wait while that is down.

**Cost.** A status during which a split opens takes twice as long.

**Test.** `ReadinessTest.theStatusHasTheShardsThatItsNodeLearnsOfMeanwhile`.
