# A schedule no longer reached the guard that it tests (no id)

> no id

**How it showed.** `lab/run sabotage --seed 31500` missed `holder-starts-alone`. In all four rounds the restarted holder logged "waiting for the catalog".

**Cause.** The schedule `old-copy-of-a-holder` cut off C, which the catalog dropped, and then killed A and B. It counted on the catalog dropping A too.
But a catalog now shrinks to four and no further, so it stopped. B never learnt of the fence, and the planted bug never ran.

**Fix.** The schedule cuts off A and B instead, so that the catalog goes on with the other three. For the partition nothing changes. It then waits until B runs or waits for A, and notes that in its log.

**Test.** `lab/run sabotage holder-starts-alone --seed 31500` finds the bug.
