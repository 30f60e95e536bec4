# Customers' text became a formula in the files that commands write

> FI15

**Found by.** An independent tester of files.

**How it showed.** A note `=1+1` reached the output of `assign`, `sites.csv` and the rejects as it was.

**Cause.** Only what a cluster served was guarded.

**Fix.** `FormulaGuard` serves every CSV. Numbers stay, with either decimal mark. A plan's `sites.csv` loses the apostrophe when it is read back, and an earlier plan's still verifies.

**Cost.** A text such as `+47 555` has an apostrophe in CSV.

**Tests.** `QuestionInputsTest.noCsvHasAFormulaAndAPlanThatIsReadBackKeepsItsCodes`.
