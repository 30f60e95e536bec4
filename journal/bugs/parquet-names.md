# Valid Parquet names were called damage (IN20)

> IN20

**How it showed.** A column with a dot in its name, or a `lat` after a struct that has one, could not be read.

**Cause.** Hardwood finds columns by text, which it splits at dots and matches with any leaf.

**Fix.** Where that would miss a column, all are checked and decoded.

**Cost.** Such files read more slowly.

**Tests.** `ForeignParquetTest.aColumnMayHaveADotInItsName`, `ForeignParquetTest.aStructWithTheSameNamesMayComeFirst`.
