# The map drew drops of a partition that it called missing

**Found by.** An independent reviewer, by reading.

**How it showed.** If one shard was pinned and then did not answer, the density named its partition as missing, and kept the squares of its other shards.

**Cause.** `DensityQuery.ask` took the partition out of the coverage, but merged squares cannot be taken out of the result.

**Fix.** It asks the whole partitions again.

**Cost.** One more query, only then.

**Test.** `DensityQueryTest`.
