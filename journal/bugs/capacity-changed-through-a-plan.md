# A capacity changed on its way through a plan

> VL1

**Found by.** An independent tester of files, `assign`, `compare` and `verify`.

**How it showed.** Depots with decimal commas had a capacity of `1.250`. A plan without `--capacity` was then given as the depots of one with it, which read 1.25.

**Cause.** Without `--capacity` the column was copied as text into `sites.csv`, whose coordinates have decimal points.

**Fix.** `CsvLayout.portableWeight` rewrites a value only if a file with points would read it differently. One that its own file leaves ambiguous gains a `?`, so that the second question refuses it, as it would have refused the file.

**Cost.** That text is no longer exactly the user's. To refuse it in the first question would have broken plans that never use the column.

**Tests.** `PlanRowsTest.aCapacityMeansInAPlansSitesWhatItDidInItsFile`.
