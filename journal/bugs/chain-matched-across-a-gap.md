# A new row was taken for the last one that a sender of 0.4 had saved

> The rest of CN2, which is open

**Found by** an independent tester.

**How it showed.** A batch without offsets had saved 0 to 9. Compaction took 9, since 10 was just like it. A new sender matched 0 to 8 and 10 with that batch, and never saved 10.

**Cause.** Equal hashes show equal rows, and not equal offsets.

**A fix that was undone** (998fc9769). The sender worked out whether the same batches could have been made without the last row, by rows in the gaps of its offsets. If so, and no later batch followed, it stopped with 409.
But a sound stream then stops too whenever the last row of such a range follows a gap, as after every transaction of one row. The stored sample of 0.4.0 has such a stream, and `StoredSamplesIT` could no longer go on with it.

**Why it stays open.** A receipt of 0.4 has a hash and no offsets, and the row that has left is gone from the source. So nothing tells the two cases apart. To stop would block ordinary topics at their upgrade, with no way on but to skip rows.
To go on loses rows only if compaction took saved rows of an unfinished range, and the next ones are alike in every column. An independent tester lost eight of nineteen equal rows so, and did with that fix too, which took any later batch for proof. Ranges that a sender of 0.5 saved are not affected.

**Test.** `StreamSenderTest.aNewRowThatLooksLikeTheLastOfAChainIsTakenForIt` expects the wrong count.
