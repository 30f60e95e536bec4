# After a purge, a stream confirmed a row that it never saved

> SH1

**Found by** an independent tester.

**How it showed.** Offsets 0 to 9 were saved. The drop of offset 3 was erased and purged, and the topic forgot it too. A restarted sender confirmed offsets up to 14, and 10 was in no export. Without the purge it stopped with 409.

**Cause.** The purge had forgotten the batch's hash, so the 410 gave only its size. The sender took its next ten rows for that batch.

**Fix.** A batch names its last offset, and the receipt keeps ten bits of that in place of ten of its 64 random ones. No receipt or command grows, and both kinds of backup carry it. The same count with the same end means the same offsets.

| Rejected | Why |
|---|---|
| Stop at any 410 over a gap | Gaps are usual, so a purge would stop most streams that restart |
| The first offset in the id | A sender that lacks that row makes a new id, and saves the others twice |
| Resume at the confirmed offset | It cannot tell rows that have gone from rows that were saved just before a crash |

**A changed row** of a forgotten batch cannot be noticed, and no count is wrong for it: its offset counts once, with the row that was first saved, as any id does. Each way to notice it is worse.

| Option | Why not |
|---|---|
| Keep any hash of the rows, however short or salted | Whatever tells a changed row from the saved one tests a guess at an erased place. A few bits for each of several batches confirm one |
| Forget only the batches that lost a drop | No run knows which batch a drop came from |
| Look the rows up among the drops | An erased row and a changed one are both absent |
| Stop at every 410 | A restart reads its last range again, so after a purge it would stop sound streams too |

**Tests.** `StreamsIT.aRowThatIsGoneFromTheSourceIsNoticedAfterAPurge`; Python's `test_a_batch_names_its_last_offset`.
