# The Python client did not check that its load was complete

Found in a review. It has no id.

**How it showed.** If every batch was acknowledged from a receipt that its load had not counted, as after [a faulty restore](forged-receipts.md), `ingest` returned 0 and left the load open.

**Cause.** Only `depot ingest` had been given the check after the last batch.

**Fix.** `ingest` raises an error unless the load then has all its rows. It needs no further request.

**Test.** `test_a_load_that_lacks_rows_after_its_last_batch_is_an_error`, in `python/tests/test_replies.py`.
