# Acknowledgments after a failed truncation (RA5, RB4)

> RA5, RB4

**How it showed.** A deposed leader could not delete a log file. It went on acknowledging entries, which were then on one disk.

**Cause.** Ratis reports no failed truncation, ignores the failure of each write below the old end of the log, and goes on reporting that end as synced.

**Fix.** An append with entries that ends in an exception stops the replica. That was our first fix, and it was not enough (RB4): the replica's own thread does the
stopping, and may be busy with a checkpoint. So the replica counts as *truncating* from before such an append until it has ended well, which after a failure is never.
Meanwhile it acknowledges nothing.

**Cost.** None.

**Test.** `FailedTruncationTest`, and `SlowTruncationTest.aFollowerAcknowledgesNothingOnceATruncationHasFailed`.
