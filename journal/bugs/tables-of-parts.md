# Tables that are directories were misnumbered, or read twice

> TC6, TC7

TC6 and TC7. A tester of the clients found them.

**How it showed.** Spark and Dask write `1.parquet` as a directory of parts. `depot plan 0.parquet 1.parquet --only 1` covered half of region 0 and nothing of region 1. A directory `1.csv` beside a file `1.tsv` of the same drops counted twice (TC6).
A Spark stream that was killed once had written 2,000 rows, and depot counted 3,000 (TC7).

**Cause.** Only a file's own name gave its partition, or showed a likely copy. And `_spark_metadata` was passed over, though it is the log that says which files count.

**Fix.** A part takes the number of its table's directory, through any others, such as `day=1`. The first fix went only through those with `=`, as a second tester found. The second stopped at one that is named like a file, such as `source=shop.csv`, so that `--only` left its rows out, as a third found (`MisreadInputTest.soAreThoseInADirectoryThatIsNamedLikeAFile`). If its own name has another number, it is refused. Such directories are compared with the files beside them.
A directory with `_spark_metadata` is refused, as a Delta table is.

**Cost.** A plan that an earlier release made from numbered directories lists other partitions, and must be made again before it verifies. `depot ingest 17.parquet` no longer asks for `--partition`. A stream's output must be exported first.

**Test.** `MisreadInputTest.thePartsOfANumberedTableAreThatPartition`, `aTableOfPartsBesideAFileOfItsNameIsRefused` and `aDirectoryThatSparkStreamsIntoIsRefused`.
