# A failed handover that stopped all writes (RB5)

> RB5

**How it showed.** A leader handed over to a member that had just died. It stayed the leader, and refused every request.

**Cause.** If the call to the successor fails before the thread that asked for it goes on, Ratis neither ends the handover nor sets its timeout.

**Fix.** `RatisTransport.startLeaderElection` returns a refusal and never throws, so the timeout is always set.

**Cost.** Such a handover holds writes back until its timeout, as any other failed one does.

**Test.** `FailedHandoverTest`, which forces the order of the two threads.
