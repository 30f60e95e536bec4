# A stray quote swallowed rows (KL5, IN15)

**How it showed.** A batch lost the rows between two quotes, and got 200. Files got a warning, but not for sites, for a row that was set aside, or
after three other warnings.

**Cause.** Such CSV is legal, and the check only warned.

**Fix.** A file or a new batch is refused if a quoted field, even of the header, swallows a line that reads as a row. For such a batch the node first
looks for its receipt, so that a saved one keeps its answer and can be retracted.

**Cost.** A true field with such a line must be put on one line, which leaves the file's hash as it was.

**Still open.** A swallowed line with too many or too few columns does not read as a row, and nothing tells it from a line of a true note.

**Tests.** `DoubtfulBatchesIT.ambiguousCsvIsRefusedUnlessItsBatchIsSaved`, `MisreadInputTest.aStrayQuoteThatSwallowsARowIsRefusedEvenWithRejects`.
