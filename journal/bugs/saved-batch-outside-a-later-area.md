# A saved batch with weights or dates lost its answer

> CL8

**Found by.** An independent tester of clients.

**How it showed.** After an allowed area was set, such a batch was told that nothing was saved.

**Cause.** A refused body was looked up only as release 0.1 read it, which had no columns.

**Fix.** `RowRules.Edition` names whose rules apply. A refused batch whose id has a receipt is read as 0.2 read it, in any area, and so is a file that is refused or has bad rows. That also keeps every load and batch of 0.2.0 from the stricter rules of this release.

**Cost.** `ingest` reads a file that has bad or converted rows once more.

**Tests.** `CountsOnceIT.aSavedBatchKeepsItsAnswerOutsideALaterArea`, `aFileThatIsNowRefusedOrReadOtherwiseKeepsItsLoad`.
