# After five starts, the wrong one of two processes ended

Id: KL1, in part.

**How it showed.** A node is paused, and a second process takes its name on another disk, and restarts four times. The first then returns, and takes the name back. Nothing is lost, but the later process may exit.

**Cause.** A process ends only if it finds itself among those that [a later start](two-processes-one-name.md) has replaced. That list had the last four, and restarts pushed the first process out.

**Fix.** A restart leaves the list's first place to the last process that a peer named. The processes that its own disk names have ended, and share the other four.

**Cost.** One more number in each start. Earlier releases read a list of any length.

**What remains.** On a *copy* of the first disk, the first process looks like any that has ended, and is pushed out after five starts. Further changes of disk can push it out too. Any list has an end, and a process that stopped without
that proof would lock out an emptied node. `TwoProcessesTest.theEarlierProcessEndsHoweverOftenACopyOfItsDiskHasRestarted` is expected to fail.

**Test.** `TwoProcessesTest.theEarlierProcessEndsHoweverOftenTheLaterHasRestarted`.
