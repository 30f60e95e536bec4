# An erasure was taken at any higher revision

> RM6

**Found by** an independent tester.

**How it showed.** A script sent partition 0's revision, 22, to a partition at 3, and got no 412. A late copy of such a request took drops that were saved after the erasure had been run again.

**Cause.** `ErasureFence` refused only revisions up to the latest erasure's version, since a replica that began from a checkpoint knows only a bound on that.

**Fix.** It requires equality. The bound need not be exact for that: every replica's is at least the version of the latest erasure, which is at least any revision that was given before it.

**Cost.** After a change of leader, a request may get one more 412.

**Test.** `ConditionalRemovalsTest.anErasureAtAHigherRevisionIsRefused`.
