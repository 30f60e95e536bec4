# A paused process took its name back from its replacement

Ids: KL1, in part.

**How it showed.** By reading: a second process may start under a node's name while the first is paused. When the first woke, the two recorded their
addresses in turn, and both voted for as long as they ran.

**Cause.** A namesake was looked for only at the start.

**Fix.** Before a process records or announces its address again, it asks the address that has replaced it (`NamesakeCheck`). If its namesake answers there, it exits with code 2, as
it would at a start. The record alone is not enough: an old disk, or a delayed command of an earlier start, would end a sound node.

**Cost.** None.

**What remains.** Both vote until the first has the new map, which takes up to a few seconds, and for longer if it cannot reach the second. To close that, every Raft message would
have to carry a number for each start, which peers order without the catalog. That was not tried. A restored memory of a virtual machine is the same process to every peer, so no fix exists for it.

**Tests.** `ReplicaCopiesIT.aPausedProcessEndsOnceItWakesAndFindsItsNameTaken`, `SeedsTest.aProcessGivesUpItsNameOnlyToOneThatRuns`.
