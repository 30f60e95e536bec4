# Ordinary files were refused, or for the wrong cause

> FI16, FI17, FI18, FI19, FI20, FI21, FI22, FI23, FI25

**Found by.** An independent tester of files.

**How it showed.** A title was blamed for a missing column, and `12.5S` was no finite number. Refused were a `T` in a pattern, `p.m.`, Parquet's null type, a capacity of 110.00000000000001, a multipoint of one in WKB, RFC 8142, and dates in directories' names.

**Cause.** Each reader knew only the commoner form.

**Fix.** The first two name their cause, and the others are read. Rows that 0.2.0 set aside stay aside when its load is sent again.

**Cost.** None.

**Tests.** `QuestionInputsTest`, `MisreadFilesTest.theirNeighboursHaveTheRightWeight`.
