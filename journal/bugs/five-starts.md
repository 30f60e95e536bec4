# After five starts, the wrong one of two processes ended

> KL1, in part

Id: KL1, in part.

**How it showed.** A node is paused, and a second process takes its name on another disk, and restarts four times. The first then returns, and takes the name back. Nothing is lost, but the later process may exit.

**Cause.** A process ends only if it finds itself among those that [a later start](two-processes-one-name.md) has replaced. That list had the last four, and restarts pushed the first process out.

**Fix.** A restart leaves the list's first place to the last process that a peer named. The processes that its own disk names have ended, and share the other four.

**Cost.** One more number in each start. Earlier releases read a list of any length.

**Test.** `TwoProcessesTest.theEarlierProcessEndsHoweverOftenTheLaterHasRestarted`.

## On a copy of the disk

**How it showed.** It stayed on the list of known bugs. On a *copy* of the first disk, the first process looked like any that had ended, and was pushed out after five starts.

**Fix.** `starts.json` records the address and the directory's inode with which it was written. A start that finds others gives the list's second place to the recorded process, and later restarts leave it there.
A wrong guess only changes which of the replaced processes is forgotten first.

**Cost.** One more number in each start, and an optional field in that file, which earlier releases ignore.

**Tests.** `TwoProcessesTest.theEarlierProcessEndsHoweverOftenACopyOfItsDiskHasRestarted`, `TwoProcessesTest.aRecordOfStartsFromAnEarlierReleaseIsRead`.

## What remains

Each further disk or copy takes one of those two places, and a clone of the whole machine with the same address looks like a restart. `TwoProcessesTest.theEarlierProcessEndsHoweverOftenItsDiskIsCopiedOn` is expected to fail.
Any list has an end, and a process that stopped without that proof would lock out an emptied node. Peers could remember more, but the first process also hears of the later one from the catalog, and from peers that have restarted.
