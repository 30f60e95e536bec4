# `LoadClient.ingest` saved part of a bad load, and counted new rows twice

> CN6, CN9

**Found by** an independent tester.

**How it showed.** With one row of 200,000 outside the allowed area, of an expired month or dated 2094, the call threw, but left 134,464 rows in a load that could never finish. Two threads that sent one load through one client were each told that all its rows were new.

**Cause.** It lacked three checks that the command makes before it opens a load. And a load counts its rows by sender, whose name belonged to the object.

**Fix.** It makes those checks first; the command now calls its check of expiries. Each call has a sender's name of its own.

**Cost.** One more request for each call, and two for a new dated load.

**Tests.** `WholeLoadsIT.theJavaClientSavesNothingOfALoadWithABadRow`, `WholeLoadsIT.twoThreadsCountEachNewRowOnce`.
