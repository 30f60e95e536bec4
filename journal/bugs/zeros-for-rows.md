# Zero bytes in place of rows were read as text or space

> KL5

KL5, in part. Found in a review.

**How it showed.** A crash, or a download that dies, can leave a file at its full length with sectors of zeros. The rows there were left out with no error. A row could also be misread: `41.5,-7`, zeros and a line break gave the longitude -7.
With `--rejects`, any number of lost rows counted as one bad row.

**Cause.** In a column of text a zero is a character like any other, and the parser of numbers takes it for space.

**Fix.** CSV is refused if it has 512 zero bytes in a row, or ends with one. For a batch that is only an objection, as [a stray quote](stray-quotes.md) is, so a saved one keeps its answer.

**Cost.** A file whose fields are padded with that many zeros is refused until they are removed, which leaves its rows and its load's id as they were. The search looks at two bytes in 512.

**Tests.** `MisreadInputTest.rowsThatWereLostToZerosAreNotPassedOver`, `MisreadInputTest.textThatIsPaddedWithZerosIsRead`, `HostileBatchesTest.aNewBatchIsRefusedIfRowsWereLostToZeros`.
