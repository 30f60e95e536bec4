# A query that got no thread kept its slot

> Seen in the log of a check that passed

**Found by** an independent tester, as an uncaught `RejectedExecutionException` from `QueryExecutor`.

**How it showed.** In tests, whose pools are shut down while queries are queued. Awaitility fails whichever test is waiting when any thread throws, so this could fail another class of that JVM.
A node never shuts that pool down, but takes the same path at the system's limit on threads.

**Cause.** A queued query is started by the thread that frees a slot, which is another query's. The failure went to that thread. The query that had not begun kept its slot for good, and its caller was not told.

**Fix.** Such a query gives its slot back and is refused, as one is when the queue is full. Its caller then asks another replica.

**Cost.** None.

**Test.** `QueryExecutorTest.aQueryThatGetsNoThreadIsRefusedAndHarmsNoOther`.
