# Serving only from format level 4

**Problem.** A node could serve in a cluster of any level from 1 up. That took checks of the level in loads, removals, backups and the chain of plans,
and a second way to authenticate, which sent the secret itself. Two known bugs existed only in such mixed clusters: a late follower could close a
request that had been asked again, and a process that stated no start was never refused. No build below level 4 was ever released.

| Option | Verdict |
|---|---|
| Support levels 4 and 5 only, and upgrade older data through 0.1.0 | Rejected: old disks must open with this version. `Join` also refuses a member whose range lacks the cluster's level, so the nodes could not even register |
| A new entry that raises the level without waiting for absent members | Rejected: after a full stop a group waits for all its members anyway, so the operator must still declare a dead node lost. That already lets the level rise |
| Run the replicas at the old level, and add the routes for data only once it has risen | Chosen. It needs no new entry. The general check, which keeps an entry above the cluster's level out of every log, covers background tasks meanwhile |

A node that finds a version below level 4 running beside it, in a cluster below that level, exits before it changes its disk. It learns that from the
peer's greeting, or without TLS from a 401 that has no challenge. From level 4 the same answer stops nothing, since a stranger could send it.

**What stays, and why.**

- `PartitionFences` still leaves out the starts below level 4. The level waits for every partition's founding, and a replica may need the table of fences to start.
- Messages keep their optional fields, since the frozen samples lack them.
- `LossCheck` and `BeforeLosses`. The status of a level 4 node sends both if a loss was ever declared, and reports a problem if they go unanswered. Its cluster would then not be
  `healthy` between the steps of a rolling upgrade. Stored logs also hold `BeforeLosses`.
- `NewPlaces` stays in `core`: the planner's tests use it, and cannot depend on the lab.

**What failed.** A test started two nodes of the stored sample of level 3 on other ports. Their map still names the sample's ports, and another run of `StoredSamplesIT`,
with the same cluster identity, answered there. Two copies of one sample must not run on one machine at once, so that test was dropped.
