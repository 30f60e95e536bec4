# `verify --url` saw no change in a shard that the plan did not list

> CS4

**Found by** an independent tester.

**How it showed.** A plan that had left the archive listed a sealed shard 0 without its empty children, as the format allows. After 800 drops were saved in those, it still passed, with "No partition has changed".

**Cause.** Only the listed shards were asked for their versions, and a sealed shard's never moves.

**Fix.** Each unlisted child of a listed shard is asked too, and so on down, and counts as covered at version 0. A node says that there is no such shard only once the catalog has confirmed that.
Reading `/shards` was rejected: it refuses under a loss or beside an erasure, where an earlier plan can still be checked.

**Cost.** One more request for each leaf.

**Test.** `VerifyOnClusterIT.aBatchInAShardThatThePlanDoesNotListIsAChange`.
