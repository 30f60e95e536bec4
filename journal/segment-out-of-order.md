# A merge took places that were out of order

KL9.

**How it showed.** A segment with right checksums and places out of order was merged into another such segment.

**Cause.** `LoserTree` relied on the order, and did not check it.

**Fix.** It compares each place with the one before, and reports damage. An audit still trusts a segment whose checksums hold: whoever can forge those can as well write a valid segment of other drops, so no check of the bytes can help.

**Cost.** One comparison for each place that is merged.

**Test.** `SegmentTest.aMergeRefusesASegmentWhosePlacesAreOutOfOrder`.
