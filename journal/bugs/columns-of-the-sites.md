# The columns of a table of sites were taken for the drops'

> TC2

TC2. A tester of the clients found it.

**How it showed.** After `depot plan --url URL --fixed depots.csv --columns lat=a,lon=b`, `depot verify --url` refused the plan. `depot assign` read `a` and `b` as the drops where a file had them, and exited with 0.

**Cause.** `columns.json` says how the drops were read, but was written even when no file of drops was.

**Fix.** It is written only for files of drops. One that names no file, from an earlier release, is ignored.

**Test.** `MisreadInputTest.theColumnsOfATableOfSitesAreNotTakenForThoseOfTheDrops`.
