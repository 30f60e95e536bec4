# Depots' ids, codes and capacities were misread

> FI7, FI8, FI9

**Found by.** An independent tester of files.

**How it showed.** `lat, lon, id` lost its ids. In Parquet, unmarked text became hexadecimal, so a capacity of 150 was 313,530, and an id of eight digits became `1.0234567E7`.

**Cause.** Names kept their spaces, all unmarked bytes were taken for a geometry, and doubles were printed as Java prints them.

**Fix.** Such names and their values are stripped. Unmarked bytes that are UTF-8 are text, in any column. Numbers of Parquet and JSON have no exponent.

**Cost.** None.

**Tests.** `QuestionInputsTest`.
