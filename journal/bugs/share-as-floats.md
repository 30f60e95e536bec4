# A partition's share of a file counted again as floats

> WL11

**Found by.** An independent tester of the clients.

**How it showed.** A file was saved by `--partition-column`. Python then sent each region's rows from a frame of 32-bit floats: 4,000 drops of 2,000.

**Cause.** Only the whole file had a fingerprint of its floats. A share had a sketch, whose grid is finer than a float.

**Fix.** Each share of several rows has a fingerprint of its floats too. It agrees with that of a whole load, but not with the same share of another file, which may be a standing order. Nodes already had that rule, for tiny files.

**Cost.** One more hash of each row, and one more fingerprint in each load of a file that feeds several partitions.

**Tests.** `CountsOnceIT.aPartitionsShareDoesNotCountAgainAsFloats`.
