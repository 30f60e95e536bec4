# A batch was refused as expired, and its copy saved

> RC3

**Found by** an independent tester.

**How it showed.** During an expiry in a split partition, a batch got 409, and a copy at another node then got 200. Its recent row, sent again under a new id, counted twice.

**Cause.** A leaf refused by the month that any one replica of an ancestor had given, and kept nothing of it. Another replica could be behind.

**Fix.** Before such a refusal is passed on, the leaf records that month in an empty version, and is sent the batch again. So the answer rests on its own log. Children inherit the month as they do an expiry's.

A 503 until the expiry arrives would need no format. But an expiry that has met its limit never arrives, and nor does one that is older than the leaf.

**Cost.** A new entry of format level 8. A batch that is refused below shard 0 for an expired month is sent twice, and makes one version for each leaf and month.

**Test.** `ExpiredBatchesTest`, and the lab's `RC3`.
