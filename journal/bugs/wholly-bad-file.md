# A file that was bad in every row passed `--rejects`

> FI6

**Found by.** An independent tester of files.

**How it showed.** 400 bad rows of one region, beside 50,000 good ones, left a partition empty with exit code 0.

**Cause.** The share was of all files together.

**Fix.** It holds for each file too.

**Cost.** One bad row in a file of under 100 needs `--max-rejects`.

**Tests.** `QuestionInputsTest.aFileThatIsBadInEveryRowDoesNotVanishAmongGoodOnes`.
