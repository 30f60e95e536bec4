# A tiny file counted twice as floats, or under another partitioning

> WL1, WL2

**Found by.** An independent tester of the fixes.

**How it showed.** Ten rows with six decimals were saved again after they had been through 32-bit floats. So were twelve that were sent first by `--partition-column`, and then whole to one partition.

**Cause.** [The fix of TG8](tiny-file-within-a-float.md) lets two tiny files with as many decimals differ, unless one is of floats. It tested that at the file's greatest number of decimals, but each printed float has its own. And such a fingerprint did not agree with itself, though it was the only name that two partitionings had in common.

**Fix.** Each coordinate is tested at its own decimals, and one column of floats is enough. A file with such a fingerprint also has the hash of its exact rows.

**Cost.** More tiny files may have been floats, so more of those within a float of an earlier one need `--load`.

**Tests.** `CountsOnceIT.aTinyFileCountsOnceThoughSomeOrAllOfItBecomesFloats`, `CountsOnceIT.andThoughItIsPartitionedOtherwise`.
