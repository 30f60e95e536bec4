# A purge exited with 0 though the bucket kept old versions

> K31

**Found by** a reading of the documents.

**How it showed.** It was not run: with versioning on, a bucket keeps every object that a purge deletes.

**Cause.** Nothing looked at the bucket's versioning.

**Fix.** A versioned bucket names a version in its answer to each write, so no further permission is needed to notice it. The purge's job then fails, and says what to do. No purge can reach the files of `depot backup` or of `verify --share`, or the disks of removed nodes.

**Cost.** None. Versions from before versioning was suspended are not noticed.

**Tests.** `S3StoreTest.aBucketThatNumbersItsVersionsKeepsThem`.
