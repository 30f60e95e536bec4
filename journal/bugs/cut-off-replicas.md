# Replicas that were cut off counted as ready and healthy

> TR5, KL11 in part

Ids: TR5, KL11 in part.

**How it showed.** A node was paused through 20 batches, and woke after its peers had died. `/readyz` stayed 200. And by reading, a cluster at rest was `healthy` with a
follower whose replication port was cut off.

**Cause.** Both asked only whether a replica had caught up since it started, and had applied as much as the others.

**Fix.** A node is not ready once one of its replicas has known no leader for 10 s, which is many elections. The status does not count a follower that its leader
has not heard from for 3 s. And a starting node takes the newest map that it hears of before it hosts anything, so that an old disk and an old `--machine` together
do not start its old replicas, unless nobody answers with a newer map.

**Cost.** A node is now unready while any of its groups has no leader, though it could still serve the others. So it already was while one of its replicas waited.

**Tests.** `ReadinessTest.aNodeThatHasLongHeardFromNoLeaderIsNotReady`, `ReadinessTest.aFollowerThatItsLeaderCannotReachIsNoCopyThoughItLacksNothing`,
`SeedsTest.aStartUsesTheNewestMapThatItHearsOf`.
