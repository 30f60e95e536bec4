# Numbered files were renumbered (IN5)

> IN5

**How it showed.** `--only 2` planned `3.csv`, and `assign` left out rows that the plan covered.

**Cause.** After any collision all files were numbered by position, and `assign` trusted positions.

**Fix.** Every `17.csv` is partition 17, and other files take free numbers. For a plan of some partitions, `assign` refuses a file that is named for
none.

**Cost.** An earlier plan whose files were renumbered no longer verifies against them.

**Tests.** `MisreadInputTest.aNumberedFileStaysItsPartitionBesideAnotherFile`,
`MisreadInputTest.twoNightsOfOnePartitionAreThatPartitionAsTheyAreForIngest`, `MisreadInputTest.assignDoesNotGuessAFilesPartitionFromItsPosition`.
