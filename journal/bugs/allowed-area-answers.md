# The allowed area gave false answers about saved batches

> ST11

ST11.

**How it showed.** A saved batch that was sent again got "nothing was saved", a complete load exited 2, a restore stopped half way, and nodes with different areas were `healthy`.

**Cause.** The area was checked before the batch's id was looked up, on every route, and was in no report.

**Fix.** A batch with a drop outside is refused only if its id is new, and `depot ingest` refuses a file only if a load of it is not complete. Restores are exempt. Nodes report a hash of their area, and the status lists a difference.

**Cost.** Refusing a batch takes a pin and a page of receipts. A node's report has one more optional field. The status is not `healthy` while a new area is rolled out.

**Test.** `RemovalsIT.whatWasSavedOutsideTheAllowedAreaIsRestoredAndKeepsItsAnswer`, `RemovalsIT.nodesThatDifferInTheirAllowedAreaAreAProblem`.
