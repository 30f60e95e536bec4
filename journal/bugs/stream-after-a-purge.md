# A stream confirmed rows that it never saved, once others had left its source

> SH1, CN1, CN2, RV1, N10, TO1, TO2

**Found by** independent testers.

**How it showed.**

| Id | What happened |
|---|---|
| SH1, CN1 | Offsets 1000 to 1199 were saved, and a purge ran. Retention took 1000 to 1059. A restarted sender confirmed 1300, and 1200 to 1259 were in no partition |
| CN2 | Compaction took offset 9, since 10 was at the same place. The sender confirmed 20, with 19 drops saved |
| RV1 | With a real Kafka broker, a consumer had saved up to 1490 and stored 1000. Retention took that offset. By Kafka's default it jumped to the end, and 30 rows were lost; with `earliest` it got 409 for good |

**Cause.** A receipt had a count and a hash, and no offsets. So a later sender matched rows by their position in a range, and had to read the range from its start.

**Fix.** [A receipt's id has its offsets](../decisions/stream-offsets.md), and a stream resumes at its confirmed offset. No sender can tell a gap from rows that Kafka jumped over, so the guide asks for `auto.offset.reset=earliest`.

**A first fix was never released.** It kept ten bits of the last offset in place of ten of the salt's, at format level 7. That stopped the stream where it could have gone on.
It also took the salt of every older receipt for an offset (TO1), and gave one entry two digests in a cluster of two releases (TO2).

**Cost.** See the decision.

**A changed row** of a forgotten batch (N10) cannot be noticed, and no count is wrong for it: its offset counts once, with the row that was first saved, as any id does. Each way to notice it is worse.

| Option | Why not |
|---|---|
| Keep any hash of the rows, however short or salted | Whatever tells a changed row from the saved one tests a guess at an erased place. A few bits for each of several batches confirm one |
| Forget only the batches that lost a drop | No run knows which batch a drop came from |
| Look the rows up among the drops | An erased row and a changed one are both absent |
| Stop at every 410 | It would stop every sound stream that is read again after a purge |

**Tests.** `StreamsIT.aStreamGoesOnThoughRowsHaveLeftItsSourceAndAPurgeHasForgottenThem`, `StreamSenderTest`, `ForgettingTest.aStreamsOffsetsOutlastAPurgeAndARestore`, and Python's `test_stream.py`.
