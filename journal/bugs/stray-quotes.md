# A stray quote swallowed rows (KL5, IN15)

> KL5, IN15

**How it showed.** A batch lost the rows between two quotes, and got 200. Files got a warning, but not for sites, for a row that was set aside, or
after three other warnings.

**Cause.** Such CSV is legal, and the check only warned.

**Fix.** A file or a new batch is refused if a quoted field, even of the header, swallows a line that reads as a row. For such a batch the node first
looks for its receipt, so that a saved one keeps its answer and can be retracted.

**Cost.** A true field with such a line must be put on one line, which leaves the file's hash as it was.

**Extra separators.** The first fix missed a swallowed line such as `2,2,pipe, 5` under three columns. A line now also reads as a row if its extra separators can lie in its columns of text.
A true note with such a line is refused too. A first version allowed them in only one column, and split the line into strings: 32 batches at once, each with a note of two million commas, took a node to its whole heap of 1 GB.

**No fix** for a swallowed line with too few columns, such as `2,2`. A note that gives a place on a line of its own has the same bytes, and is legal CSV that must stay readable.

**Tests.** `DoubtfulBatchesIT.ambiguousCsvIsRefusedUnlessItsBatchIsSaved`, `MisreadInputTest.aStrayQuoteThatSwallowsARowIsRefusedEvenWithRejects`,
`MisreadInputTest.aStrayQuoteThatSwallowsALineWithAnExtraCommaIsRefused`, `HostileBatchesTest.aNoteOfManySeparatorsIsNotSplitOnTheHeap`.

[Later changed](silent-misreads.md): a swallowed line that holds a drop is now refused even with too few columns.
