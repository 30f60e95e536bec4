# An old log's reopening of a load was refused, and the batches after it were lost

> UP6

**Found by.** An independent tester, who aimed at named loads and the upgrade from 0.3.0. No release had it.

**How it showed.** On 0.3.0, an unnamed load was interrupted, closed, and then resumed to its end. The new code replayed those entries differently: it refused the reopening, and so every batch after it.
A rolling upgrade reported lost changes. One node that was killed and upgraded came back `healthy`, with a complete plan of 65,536 drops in 70,000.

**Cause.** When loads stopped being recognized by their fingerprints, the old rule was moved to `FingerprintRule`, for replay alone. 0.3.0 began its comparison by skipping the load itself.
That line stayed behind with the rule about periods, so a load matched its own fingerprints.

**Fix.** `LoadTable.requireNoOverlap` skips it again. We then read the rest of the two rules side by side, and found no other difference. `LoadsInStoreTest.anOldLogMayReopenALoadThatItClosedEarly` failed before.

**Why the tests missed it.** The stored samples are opened from their checkpoints, and have no reopening in a log. The test of the moved rule had only two different loads.
Moving a rule of replay deserves a comparison with the released code on random logs, which we have not built.
