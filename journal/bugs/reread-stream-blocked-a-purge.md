# A stream that was read again in other portions blocked purges and erasures

> TF2

**Found by** an independent tester.

**How it showed.** An older backup was taken over, and the stream read again. The cluster had every row of the newer backup, but `depot purge` called that the only copy of some.

**Cause.** A stored batch was sought by its id, which has its offsets.

**Fix.** `RereadSpans` strikes off the lacking batches of a range if the present ones cover their offsets, and surely have as many rows there. Every offset outside is assumed to have had a row. So a source that was compacted meanwhile, or one with gaps whose last batch reaches further, still keeps the backup.

**Cost.** One more pass over the receipts, when a backup seems to be an only copy.

**Tests.** `RereadStreamsTest`; `lab/tests/known_issues/run TF2`.
