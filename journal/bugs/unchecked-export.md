# An export that nobody had checked came with 200

**Found by.** An independent tester, from the documents.

**How it showed.** While the catalog was down, an export of the current drops got 200 and the header `Depot-Unchecked`, even of a partition that had lost batches. Java's `exportCurrent` dropped that header, so its caller could not know.

**Cause.** Only an export from two replicas had to ask for a rescue.

**Fix.** Every unchecked export must: without `Prefer: rescue` it gets 503. `depot backup` sends that, and exits with 1 as before.

**Cost.** A plain export waits for the catalog.

**Test.** The lab's `unchecked-export`.
