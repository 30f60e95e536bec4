# Shards of equal size drew the same sample

> AW1

**Found by** an independent tester.

**How it showed.** In a partition of 64 shards with the same addresses each day, 14 of 120 plans had a mean or a percentile beyond its stated error, and `depot verify` rejected them. Radius and bound were true.

**Cause.** An audit seeded its sample with the partition and the number of drops. Batches have one size, so many shards drew the same ranks, and their copies counted as independent draws.

**Fix.** `AuditRequest.run` takes a `ShardId`, and no longer a partition. Shard 0 keeps its seed, so plans of unsplit partitions are as before. Samples by road had the shard in their seed already.

**Test.** `ShardSamplesTest.shardsWithTheSameDropsDrawDifferentSamples`.
