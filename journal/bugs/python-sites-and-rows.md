# Python lost ids, and saved masked rows (IN18)

> IN18

**How it showed.** With `from_=yesterday` depots got each other's ids. Masked rows were saved, a frame's `z` was dropped, and a value beyond 1e18 was
found only after earlier batches were saved.

**Cause.** Only coordinates were sent, and arrays were checked only for being finite.

**Fix.** Ids and names go in the question's `columns`. Those rows and frames are refused before anything is sent.

**Cost.** None.

**Tests.** `python/tests/test_replies.py`, which `PythonPackageIT` runs.
