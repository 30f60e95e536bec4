# CSV that was cut within its last row (KL5, IN11)

> KL5, IN11

**How it showed.** A last number that was cut short was saved with a warning, unless the others had fixed decimals. With `--rejects`, half a row was
one bad row.

**Cause.** `TruncationCheck` refused only on proof of a cut.

**Fix.** With no final line break, a bad last row is an error. So is a last number that is read, unless the rows before it all have as many decimals.
If such a number was cut after all, it is still as precise as those rows.

**Cost.** A whole file that ends with a ragged number and no line break is refused until it gets one. RFC 4180 allows such a file, but it is byte for
byte a cut one. Batches over HTTP have a length, and need none.

**Tests.** `DropFilesTest.everyCutThatLeavesANumberShorterThanTheOthersIsRefused`, `MisreadInputTest.aFileThatIsCutOffIsAnErrorEvenWithRejects`.

[Later changed](silent-misreads.md): only a last number that is shorter than the others is now refused.
