# One damaged digit in a stream's offsets lost confirmed rows

> TF5

**Found by** an independent tester, before the change was released.

**How it showed.** A proxy turned `lastOffset=119` into `139`, once. The Python sender confirmed 360 rows with no error, and the partition had 340.

**Cause.** The offsets are in the query, and become part of the receipt's id. `Depot-Path` stopped at the `?`. The next batch met the span that was too wide, and its rows were passed over as saved.

**Fix.** `Depot-Path` covers the offsets, in both clients, and a node refuses a request that differs from it. An echo in the answer would come after the span is saved.

**Tests.** `StreamSenderTest.theOffsetsAreGuardedAgainstDamage`, `test_stream.py`, and a damaged request in `StreamsIT`.
