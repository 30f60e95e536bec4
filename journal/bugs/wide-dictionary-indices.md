# Parquet with dictionary indices of 32 bits (IN1)

> IN1

**How it showed.** 40,000 drops that fastparquet had written as categoricals were all read as one place, and saved, with exit code 0.

**Cause.** Hardwood 1.0.1 masks an index with `(1 << width) - 1`, which is 0 for 32 bits. Its sources have since been mended, but we could get no
later release.

**Fix.** `ParquetPageCheck` reads the width of every dictionary-encoded page, and refuses 32 with a way out.

**Cost.** Such files are refused. Dictionary-encoded pages are decompressed twice.

**Tests.** `ForeignParquetTest.dictionaryIndicesOf32BitsAreRefused`.
