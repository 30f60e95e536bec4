# The numbers of Polars' parts were taken for partitions

> FI6

**Found by.** An independent tester.

**How it showed.** `ingest` saved `region=0/` to `region=2/` all in partition 0. A table with both `0.parquet` and `00000000.parquet` had 12 drops for 6.

**Cause.** Any name of digits was a partition, and twins were compared as text.

**Fix.** Twins are compared without leading zeros. In a directory `NAME=value`, a name of eight padded digits is a part, and so is a `0.parquet` with no other number beside it. To drop every number there would break `day=2026-03-04/17.csv`, which is a partition.

**Cost.** `0.parquet` beside `1.parquet` in such a directory has the very names of partitions.

**Test.** `AmbiguousFilesTest.theNumbersOfPartsAreNotThoseOfPartitions`, `twoNamesForOneNumberAreTwins`.

## Numbers that could be either

`ingest` saved `region=2/0.parquet` and `1.parquet` in partitions 0 and 1, and `--only 1` chose the second. Where Parquet files in such a directory count from 0 without a gap, whatever acts on their partitions now refuses them, and names `--partition-column`.
A plan over all of them only counts by partition, and still runs. A directory of a time, such as `day=2026-03-04`, is exempt, since a nightly export of every partition looks just so; Polars' parts there are still taken for partitions.
The tester then showed the same in `region=2/day=2026-03-04/`. So the nearest directory that is not that of a time decides (`AmbiguousFilesTest.soAreThoseOfADayBelowSuchADirectory`).

To say that such a file names no partition was no way out: it would take its position in the list, where `10.parquet` comes before `2.parquet`.

Tests: `AmbiguousFilesTest.numbersThatCouldBeEitherAreRefused`, `PlanRowsTest.partsOfOneRegionAreNotChosenAsPartitions`.
