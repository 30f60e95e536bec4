# A call that waited at a peer's limit was never sent

> The likely cause of a failure in CI's job `LongLinkTest`

**Found by** CI, whose kept output named only the job. That job had four classes: `LongLinkTest`, `ReplicaErrorTest`, `RandomMovesTest` and `CallProofsTest`.
**We do not have CI's message.** This is the only failure that repeating them gave.

**How it showed.** `CallProofsTest.aPeersFirstCallsAreAllAnsweredHoweverMany` waited its whole minute for a reply, once in 60 runs on four busy cores, in a JVM that was told it had 32.
A copy of it that printed the state of HTTP/2 hung once in about 1,500 runs. The caller had 476 new calls and 157 kB written but not flushed, and the peer had read all that it had been sent.

**Cause.** A connection carries 1,024 calls at once, and Netty queues the others. It writes a queued call when another has ended, which for a cancelled one is when its reset has left.
That is inside a flush, or after it, and nothing flushes again. Any other traffic on the connection sends the call, so between nodes a heartbeat hid it.

**Fix.** `QueuedCallFlusher` flushes the connection after a call becomes active.

**Cost.** At most one task and one empty flush for each new call. Messages on an open stream have none. It was not measured.

**Test.** `CallProofsTest.aCallThatWaitsAtThePortsLimitIsSentWhenAnotherEnds` fails every time without the fix.

**Wrong guesses.** That the job had ten classes, as it had under older recorded times, so that `RunningReplicaTest`'s wait of 10 s was a suspect. That `LongLinkTest` itself had failed: it held in 644 runs, and in 80 more.
Its look at a replica that is starting again could throw, and no longer does, but that was never seen. That a window of HTTP/2 had leaked: both ends agreed on theirs.
