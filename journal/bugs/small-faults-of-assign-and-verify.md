# Small faults of `verify`, `assign` and `compare`

> VL8, VH6

**Found by.** An independent tester of files, `assign`, `compare` and `verify`.

**How it showed.** `verify` rejected a true weighted plan over a pipe. `assign` wrote `2.csv` before `10.csv` in whichever order they were given. `compare` by road named no site that was off the map. Beside decimal commas, the id `1.000` became 1.

**Cause.** A pipe cannot be sampled, so it was taken to lack the plan's columns. Files were read by partition. An id may have a fraction of zero, whatever the file's mark.

**Fix.** A pipe is taken to have the plan's columns. `assign` reads files in the order given. The refusal gives the site's place. That id is 1000. A fifth report is no bug: rows with a count of 0 are said to be beyond a radius that "was not made for them", which is true.

**Cost.** A pipe that lacks a noted column is refused, which is open as VH6. That is less bad than calling a true plan false.

**Tests.** `PlanRowsTest.aPipeIsVerifiedByThePlansColumns`, `PlanRowsTest.filesAreAssignedInTheOrderGivenAndKeepTheirPartitions`, `QuestionInputsTest.besideDecimalCommasAPointInAnIdIsNoFraction`, `RoadsOverFilesTest`.
