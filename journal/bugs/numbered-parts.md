# The numbers of Polars' parts were taken for partitions

> FI6

**Found by.** An independent tester.

**How it showed.** `ingest` saved `region=0/` to `region=2/` all in partition 0. A table with both `0.parquet` and `00000000.parquet` had 12 drops for 6.

**Cause.** Any name of digits was a partition, and twins were compared as text.

**Fix.** Twins are compared without leading zeros. In a directory `NAME=value`, a name of eight padded digits is a part, and so is a `0.parquet` with no other number beside it. To drop every number there would break `day=2026-03-04/17.csv`, which is a partition.

**Cost.** `0.parquet` beside `1.parquet` in such a directory has the very names of partitions, and is still read so.

**Test.** `AmbiguousFilesTest.theNumbersOfPartsAreNotThoseOfPartitions`, `twoNamesForOneNumberAreTwins`.
