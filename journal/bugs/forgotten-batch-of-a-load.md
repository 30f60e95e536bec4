# After a purge, other rows under a load's small batch were acknowledged

> A5

**How it showed.** After an erasure and a purge, an independent tester sent other rows as the small last batch of a large load. They got 200, and were not saved.

**Cause.** So that such a load could be resumed, a partition took any rows for a forgotten batch's own while the load had its hash. But only a client knows that it sends the rows which it hashed.

**Fix.** The partition always answers 410, which has the version and the count. `depot ingest` and both clients' `ingest`, whose rows have just opened the load, take that for an acknowledgment.

**Not chosen.** 410 only once the load is complete. It leaves the wrong answer for open loads, and fails a resumed one whose missing batch overtakes the forgotten one.

**Cost.** A client of 0.3.0 cannot resume a load that was open across such a purge, and has a small saved batch.

**Test.** `ForgettingTest.aSmallLoadLosesItsHashAndALargeOneFinishesButIsNotHalfRetracted`, `WalksIT`, and `test_replies.py`.
