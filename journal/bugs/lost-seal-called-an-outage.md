# After a lost seal, plans and exports called a running partition unavailable

> CS5, N36

**Found by** an independent tester; N36 by reading.

**How it showed.** The status named the loss. But a plan of 5 s waited 14.7 s and told the operator to start nodes, and an export got 503 with no versions. And a leader whose map lacked the split could save a batch that a child had, after which the loss could never be accepted.

**Cause.** Shards that do not fit together make no cut, and only cuts were compared with the records. A leader sealed again only if its cached map had the split.

**Fix.** The tree notes the partitions for which pinning again has not helped. `StuckPinWatch` has their leaders surveyed beside the pin, which then goes on without those that have lost changes. An export names its shards' versions with a 409. On five machines or more, a leader refreshes its map before the first batch of each term.

To survey every partition that a pin lacks would have delayed refusals and partial plans for those that are really down.

**What is left of N36.** A leader that has missed the split and cannot reach the catalog still takes batches, since ingestion goes on without the catalog. We weighed letting the operator retract the ancestor's copy. The id would then count as retracted while the child had its drops.

**Cost.** One commit of the catalog after a change of leader, which a node's shards share. If the catalog is down, that first batch waits some seconds.

**Tests.** `ShardedCutsTest.aLostSealIsRefusedAsALossAndNotAsAnOutage`, `OverdueSealsTest`, and the lab's `CS5`.
