# A new row was taken for the last one that a sender of 0.4 had saved

> The rest of CN2

**Found by** an independent tester.

**How it showed.** A batch without offsets had saved 0 to 9. Compaction took 9, since 10 was just like it. A new sender matched 0 to 8 and 10 with that batch, and never saved 10.

**Cause.** Equal hashes show equal rows, and not equal offsets.

**Fix.** The sender works out whether the same batches could have been made without the last row, by rows in the gaps of its offsets. If so, and no later batch follows, it stops with 409.

A stop at every gap would stop each topic that has transactions. Below format level 8 a sender cannot ask for the next batch without saving one, and matches as 0.4 did.

**Cost.** A sound stream stops too if the last row of such a range follows a gap, as after a transaction of one row.

**Test.** `StreamSenderTest.itStopsAtARowThatMayOnlyLookLikeTheLastOfAChain` and `aLaterLinkShowsThatTheRowAfterAGapWasSaved`, and Python's `test_stream.py`.
