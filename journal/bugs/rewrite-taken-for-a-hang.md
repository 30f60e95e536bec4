# A partition was called missing while a removal was rewritten

> TK2

TK2. Found by a tester of the core.

**How it showed.** One old batch was retracted from 70 million drops, on slow nodes. A question with 60 seconds got a partial plan without that partition, though all its replicas were healthy and it was readable after 34 s.

**Cause.** A query waited for the merge that applied the removal, and used no processor time meanwhile. After 3 s of that a query counts as hung, on each replica in turn. It also kept its slot, even once it was cancelled.

**Fix.** As the merge reads, it wakes the waiting queries every 20 ms, and they run their yield point. So they count as hung only if the merge stands still, share their slots, and stop when they are cancelled.
A timed wait would have been simpler, but would have hidden a hung disk.

**Cost.** Such a merge reads the clock for each node of a segment and each receipt. That was not measured.

**Test.** `WaitingForARewriteTest`.
