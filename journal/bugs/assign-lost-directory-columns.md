# `assign` left out the columns in directories' names

> FI7

**Found by.** An independent tester.

**How it showed.** The rows of `day=2026-03-04/part-0.csv` came out with no day.

**Cause.** Only a column that an option names was looked for in the path.

**Fix.** They follow the file's own columns. Their escapes are decoded as UTF-8.

**Cost.** The output has more columns before `site`.

**Test.** `TypedFilesTest.assignWritesTheColumnsThatAreInDirectoriesNames`.
