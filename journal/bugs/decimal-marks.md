# Numbers were a thousand times too small (IN12, KN8)

> IN12, KN8

**How it showed.** Beside decimal commas, the count `12.000` was 12, and the coordinate `512.345` was not 512,345.

**Cause.** Each number was judged alone.

**Fix.** `AmbiguityCheck` refuses a file or a new batch whose numbers have both marks. A space no longer hides a group of thousands.

**Cost.** Files that mix the marks harmlessly are refused too.

**Tests.** `DropFilesTest.decimalMarksAreComparedAcrossBlocks`, `MisreadInputTest.aCountBesideDecimalCommasIsNotAThousandTimesTooSmall`.
