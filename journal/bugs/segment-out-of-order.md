# A merge took places that were out of order

> KL9

KL9.

**How it showed.** A segment with right checksums and places out of order was merged into another such segment.

**Cause.** `LoserTree` relied on the order, and did not check it.

**Fix.** It compares each place with the one before, and reports damage. And `SegmentReader` refuses whatever it reads out of order, or outside the boxes above it, so audits, nets, exports and merges all do.
No check of the bytes stops a forger, who can as well write a valid segment of other drops. A received file is not read whole for this: it has the SHA-256 of the sender's file, whose first reader finds the same fault.

**Cost.** One comparison for each place that is read. On three million drops, an audit took about a quarter longer, a net a third and a merge a fifth.

**Test.** `SegmentTest.aMergeRefusesASegmentWhosePlacesAreOutOfOrder`, `ForgedSegmentTest`.
