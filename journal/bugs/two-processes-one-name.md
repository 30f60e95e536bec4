# Two processes under one name both voted

> KL1

Ids: KL1.

**How it showed.** A second process may start under a node's name while the first is paused or cut off. The second then committed with one peer, and the first with the other: the group
had two logs, and lost the batches of one. A first that woke also recorded its address again.

**Cause.** The restart gate assumes that the earlier process has ended, and peers could not tell the two apart. A first fix (`NamesakeCheck`) ended the earlier one only once it had the new map and could reach the later.

**Fix.** Each start has a number (`ProcessStart`), and both ends state theirs in every call on the replication port. A node keeps the highest that it has heard of under each name (`StartTable`), and takes no
request and no reply from another. It checks a reply as it leaves, after the work is done. So whatever a peer does with the first process is either in its answer to the second, or is never counted.

- A number is one more than the last on the disk. A process that hears of an equal or higher one takes the next. No clock is read, and any number is safe: a peer accepts one process for each.
- If its replicas already run, they stop first, and pass the gate again as after a restart. The other start may have ended long ago, and been forgotten with a disk.
- A start lists the processes that it replaces, by random ids. One that finds itself there has certainly been replaced. It stops its replicas, and exits with code 2.
- A peer that restarts has the table in `groups/starts.json`, which it writes before it answers. One whose disk is emptied gets it with the answers at its own gate.
- A start beside a fence skips one peer. From format level 4 it is recorded with the fence, and that peer reads the record before any promise ends.
- [A pin with no leader](../decisions/quick-failover.md) uses the other port, so each `LogReport` names the starts too.

| Option | Why not |
|---|---|
| The time of day as the number | A clock that is set back would lock a node out |
| A number from the catalog | The catalog's own members must start without it |
| The last caller wins, with no numbers | Two processes could each win at one peer |

**Cost.** A header in each call or stream, an optional field in two messages, one small file, and a command of level 4. A start on an empty or old disk may need one more round of questions.

## What remains

- **Earlier releases** state no start, and check none. They must be accepted, or no node could be upgraded or rolled back. `TwoProcessesTest.anEarlierProcessOfAnEarlierReleaseIsRefused`.
- **A restored memory** has the same number and id, and sends what the process itself would have sent. `TwoProcessesTest.twoProcessesWithTheSameStartDoNotBothCommit`.
- **A node that was declared lost,** and so is outside the fault model already, accepts the first process until it hears of the second.
- **After several changes of disk,** the first process may be [no longer listed](five-starts.md#what-remains). That is safe, but the wrong process may end.

[Other windows](unheard-of-starts.md) are closed.

**Tests.** `TwoProcessesTest`: without the check, the first process commits with one peer after the second has with the other. Also `LogReportTest.aProcessThatHasBeenReplacedConfirmsNothing`, `SeedsTest.aProcessGivesUpItsNameThoughItCannotReachItsSuccessor` and
`ReplicaCopiesIT.aPausedProcessEndsOnceItWakesAndFindsItsNameTaken`.
