# A drain ended while its node still held shards

> OT5

**Found by.** An independent tester.

**How it showed.** `depot admin drain` of 0.3.0 exited with 0 while the node had 12 of a partition's 31 shards. Any script that waits for a node to leave `partitions[].replicas` would do the same.

**Cause.** A split partition's `replicas` in the status were those of shard 0.

**Fix.** A draining node stays in that list, as `leaving`, until it holds none of the partition's shards.

**Options not taken.** To list the holders of all shards always: programs that follow 0.4.0 take the list for one Raft group, of three, and at 500 nodes it would name them all. To refuse old commands by their release: they do not state it, and nor do scripts.

**Cost.** One more entry for each draining node and split partition.

**Tests.** `ShardStatusTest`, and the lab's `OT5`, with the real command.
