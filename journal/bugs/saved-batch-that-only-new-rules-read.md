# A saved batch was told that nothing was saved, if only today's rules could read it

> TC1

**Found by** an independent tester.

**How it showed.** Batches with `40.5N`, `5:00 p.m.` or a WKB multipoint were saved. The allowed area was then narrowed. Sent again, each got 400, "nothing of this batch was saved".

**Cause.** A refused body whose id has a receipt is read again without the area, and compared. But it was read only by the rules of earlier releases, which refuse those forms.

**Fix.** It is read by the present rules first.

**Cost.** A refused batch is parsed once more.

**Test.** `PartitionHostTest.aSavedBatchKeepsItsAnswerOutsideALaterAreaInAFormThatEarlierReleasesRefused`.
