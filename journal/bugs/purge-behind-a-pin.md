# A pin kept a purge from ending

> IC7

IC7.

**How it showed.** In `independent-check/run removals --seed 509`, `depot purge` gave up on an idle cluster: "runs that are still to be rewritten".

**Cause.** A removal, a pin and a second removal all came before a merge, which then applied both removals at once. The pin kept the old runs, with the first removal still pending.
A purge up to that removal keeps the pin and waits for those runs, but only a read of that version on that replica would have rewritten them.

**Fix.** A replica remembers the removal that a purge waits for, and its background merges apply it in the runs that pins keep. They stop at that removal, so all the pins after it share one result.

**Cost.** One more merge, with the disk for it. To drop those pins would be cheaper, but would take their cuts from searches and backups.

**Tests.** `RemovalsInStoreTest.aPurgeEndsThoughNobodyReadsThePinsBeforeALaterRemoval`, `RemovalsInStoreTest.everyPurgeEndsAndLeavesTheLaterPinsExact`.
