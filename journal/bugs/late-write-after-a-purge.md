# A late write put a file with an erased drop back after a purge

> RM8, N25

**Found by** an independent tester.

**How it showed.** A relay held one upload, which the node sent again. It delivered the first copy after an erasure and a purge. Two minutes later the bucket still had that file, which no backup listed.

**Cause.** Only a job's commit deletes unlisted files, and the next job was six hours away.

**Fix.** For 16 minutes after each change of the store, and after a start, the schedule looks for such files every 30 s. S3 takes no older request. If it sees one twice, it runs a job. It deletes nothing itself, since only a claim shows that the index which it has read is committed.

**Cost.** 32 listings of the store after each change. In a bucket with versioning, a late file that another job deletes first stays as an old version until the next purge.

**Test.** `StrayFilesTest`.
