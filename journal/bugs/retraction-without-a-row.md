# A retraction that found no row did not reach the backup store

> VB3

**Found by.** A reviewer, by reading. It was then reproduced on three processes.

**How it showed.** An open load with no row was retracted over HTTP. After a restore, its late batch was saved.

**Cause.** The schedule looked only at versions, and such a retraction makes none.

**Fix.** It also compares the number of retracted loads with the newest backup's.

**Cost.** One more call to each replica every ten seconds, from format level 6.

**Tests.** `lab/tests/known_issues/run VB3`.
