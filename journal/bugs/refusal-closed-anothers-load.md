# A refused `ingest` closed another command's unfinished loads

> CN5

**Found by** an independent tester.

**How it showed.** A load of three partitions was interrupted, and run again on a changed export with the ingest token. That was rightly refused, and two partitions then listed the load as complete with 0 rows.

**Cause.** After a refusal the command closed each of its file's loads that had no rows, whoever had opened it.

**Fix.** It closes only those that were not open before it came.

**Left:** two commands that both find no load, and then open it together, still take it for their own. If one is refused in another partition, the other fails and says so.

**Test.** `WholeLoadsIT.aRefusedCommandLeavesAnothersLoadOpen`.
