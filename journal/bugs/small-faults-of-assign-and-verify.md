# Small faults of `verify`, `assign` and `compare`

> VL8, VH6

**Found by.** An independent tester of files, `assign`, `compare` and `verify`.

**How it showed.** `verify` rejected a true weighted plan over a pipe. `assign` wrote `2.csv` before `10.csv` in whichever order they were given. `compare` by road named no site that was off the map. Beside decimal commas, the id `1.000` became 1.

**Cause.** A pipe cannot be sampled, so it was taken to lack the plan's columns. Files were read by partition. An id may have a fraction of zero, whatever the file's mark.

**Fix.** If the plan noted a column that no option replaces, `verify` copies a pipe to a temporary file, and looks for it there. Our first fix took a pipe to have the plan's columns, and refused one that lacked them (VH6). `assign` reads files in the order given. The refusal gives the site's place. That id is 1000. A fifth report is no bug: rows with a count of 0 are said to be beyond a radius that "was not made for them", which is true.

**Cost.** Temporary space for such a pipe, which giving the columns avoids. With `--share` a pipe is not copied, and is still taken to have the plan's columns.

**Tests.** `PlanRowsTest.aPipeIsVerifiedByThePlansColumns` and the two after it, `PlanRowsTest.filesAreAssignedInTheOrderGivenAndKeepTheirPartitions`, `QuestionInputsTest.besideDecimalCommasAPointInAnIdIsNoFraction`, `RoadsOverFilesTest`.
