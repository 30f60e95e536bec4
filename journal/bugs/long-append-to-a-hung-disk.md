# A long append to a hung disk (no id)

> no id

**How it showed.** It was suspected from reading Ratis, and then shown by the test: after an append of over 4,096 entries to a hung disk, the replica never failed, and whoever
read its log blocked.

**Cause.** Ratis waits for room in its queue with the log locked. Our timeout begins only after that.

**Fix.** `AppendEntriesHandler.appendNew` passes on 1,024 entries at a time, and waits for each part under the timeout.

**Cost.** None: Ratis syncs after every 128 entries anyway.

**Test.** `AppendEntriesHandlerTest.aLongAppendToAHungDiskHoldsNoLock`.
