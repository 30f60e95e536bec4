# A backup job took 8 bytes of heap for every batch that a partition ever had

> SS2

**Found by.** An independent tester of growth, with the flight recorder.

**How it showed.** After the erasure of one old drop, the job allocated one array of 5.6 MB for 700,000 batches, and of 24 MB for 3 million. By the tester's estimate, the busiest partitions would fill a node's heap in about 11 months.

**Cause.** The job needs the digest at each older backup's version. If a merge had put that version inside a run, `StoredHistory` built the digests of all the run's versions.

**Fix.** One pass subtracts the later receipts from the run's digest, and only the versions that were asked for are kept. The version at which two histories part is found by halving.

**Not taken.** One pass for all the backups' versions. A removal gives them all the same image, so the next one finds few distinct versions.

**Cost.** After a loss, about 22 passes over the receipts of a run of 3 million batches. The comparison then also holds the keys of the changes that only the backup has had since they parted.

**Test.** `StoredHistoryTest`.
