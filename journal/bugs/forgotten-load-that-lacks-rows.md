# A load that lacked rows was told "do not send them again"

> TL4, TL5

**Found by** an independent tester.

**How it showed.** A purge forgot the hash of a load of small batches. One such load had been closed with 400 of its 1,000 rows; another then lost all 50 of its rows in a child shard. Sent again, each got 410, which says that the rows were saved.

**Cause.** `LoadTable.open` gave that answer for every load without a hash, whatever it had saved.

**Fix.** Only a load with all its rows gets 410. One with none takes the hash of its next opening, by a log entry of format level 8. One with some gets a 409 that names the cause, and resumes with `depot ingest --same-rows`. [The decision](../decisions/resuming-without-a-hash.md) says why that cannot be automatic.

**Cost.** One more read of shard 0 for a refused opening, and an option.

**Tests.** `LoadWalksTest.aLoadThatHasLostItsHashAndAllItsRowsTakesTheHashOfItsNextOpening`, `LoadWalksTest.oneThatStillHasRowsIsNotCalledSavedAndResumesOnlyWithoutAHash`, `WalksIT.aClosedLoadWhoseHashIsForgottenResumesOnItsSendersWord`.
