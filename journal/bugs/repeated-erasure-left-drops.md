# A repeated erasure exited with 0, and left the address

> VO8

**Found by** an independent tester, and shown again by following the command's own advice.

**How it showed.** After a restore, an erasure and the batch that it had taken were both sent again, the erasure first. The operator ran it once more under its id. It exited with 0, and the address was still exported.

**Cause.** A repeat takes nothing, rightly, and the cluster cannot know whether the drops in its area are late copies or a customer who has returned.

**Fix.** It says what is there, and lets the caller decide. A repeat, or a partition that is younger than the erasure, also counts the area, and `depot erase --id` exits with 1 if that is above 0.
The count was first a member of the reply. But "the same request gets the same answer" is a promise, and both checkers of histories compare whole bodies, as users' programs may. So it is the header `Depot-Remaining`.
A run under a new id ignores it: there only a retry is a repeat, and what it leaves came after the command began.

**Cost.** One more count for a repeat. `erase --id` fails once a customer has returned.

**Test.** `GuardedRemovalsIT.aRepeatThatLeavesDropsInItsAreaFailsAndANewRunTakesThem`.
