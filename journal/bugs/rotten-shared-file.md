# One flipped bit spoiled every later backup

> K10

**Found by** a reading of the known issues; an independent tester showed it.

**How it showed.** After one bit of a stored file had flipped, three backups exited with 0 and pushed the first out. None could be restored.

**Cause.** A file was shared if the listing had it at its full size.

**Fix.** `FileCheck` reads each file before it is shared, and each new one before it is listed. A damaged one is sent again. Checking a slice at each backup would be cheaper, but the last sound backup could expire before the slice came round.

**Cost.** Each backup, and each erasure, reads about one whole backup through the coordinator.

**Tests.** `StoredBackupsTest.aRottenFileIsNotShared` and `noBackupGoesForOneThatCannotBeReadBack`.
