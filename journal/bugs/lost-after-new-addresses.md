# `admin lost` did not reach nodes at new addresses

> TC2

**Who found it.** An independent tester of the core, on real processes.

**How it showed.** Of three nodes one was gone, and two returned at new addresses. `depot admin lost` failed, and the status advised giving up a node that ran.

**Cause.** Declarations, activations and requests for reports went to the map's addresses, which cannot change until the catalog runs.

**Fix.** They go to the addresses that the nodes have announced.

**Cost.** None.

**Test.** `LostNodesTest.aPeerIsReachedAtTheAddressThatItHasAnnounced`.
