# After a purge, a small load's hash still confirmed an erased address

> RM3

**Found by** an independent tester.

**How it showed.** Three guesses at the erased row got 409, 200 and 409 from an opening. The load had its two batches in different shards, or had been closed with no rows, which were saved under another id.

**Cause.** A shard that has only a load's short last batch passed over it, since that may end a large file. And a load with no receipt was forgotten only if it was retracted.

**Fix.** A load whose batches have at most 100 rows is forgotten on the word of any shard. From level 8, a purge also forgets the hash of every load that was closed with no row; it takes that of its next opening.

**Left:** larger batches at few places. One shard cannot tell them from a large file's, whose hash must stay for it to be sent again. That needs a step in which every shard may object.

**Cost.** A purge lists each partition's loads.

**Tests.** `SmallLoadHashesTest`; `lab/tests/known_issues/run RM3a RM3b`, and `RM3c` for what is left.
