# The status left out an open load that a waiting replica had

> WC2, WG2

**Found by.** An independent tester of the core.

**How it showed.** One replica of three was paused while a load was opened. The other two died, one came back and waited, and the paused one resumed. `openLoads` was empty, though a replica that answered had the load on its disk.

**Cause.** The status took a waiting replica's loads only if its version was greater than the running ones'. Opening or closing a load makes no version. Two followers without a leader were compared in the same way.

**Fix.** At the same version, the one with more entries counts. The partition is still named in `openLoadsUnknown`, since those entries may be uncommitted, and a running follower's last ones unapplied.

An independent tester of that fix found that the longer log can be a deposed leader's, whose uncommitted end then hid an acknowledged load. A reply does not say the term of its last entry, but the replica's report has its present term.
So the status lists the loads of the longest log, and those of the longest among the replicas in the latest term.

**Cost.** Until there is a leader, it may also list loads that were never acknowledged, or have been closed.

**Tests.** In `UnknownOpenLoadsTest`: `aWaitingReplicasLoadsAreListedIfItsLogIsAhead` and `soAreThoseOfTheFollowerWithMoreEntries`.
