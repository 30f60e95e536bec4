# Two silent URLs stopped a client of a working cluster

> CL7, TL8

**Found by** an independent tester of the clients.

**How it showed.** With `--identity`, and a lost zone first among the URLs, `ingest` failed without trying the three live ones.

**Cause.** Two connection timeouts outlasted the 5 s for a first contact. In Python, silent nodes could likewise use up `retry_seconds`.

**Fix.** Neither limit ends a request before every URL has had a turn.
Two leads of the same tester were closed with it. A batch's acknowledgment repeats `Depot-Path`, so that no client takes another batch's for its own. A question is cancelled if it is interrupted while it is being asked, or if Python's `progress` raises.

**Cost.** A list of wrong URLs takes longer to fail.

**Test.** `FailoverTest`; `test_repeats.py`.
