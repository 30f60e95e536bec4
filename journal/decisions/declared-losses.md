# A declared loss covers only replicas that have not run since

> It covers only replicas that have not run since, and never comes from a disk

**Problem.** `admin lost X` lets a restarted replica start without hearing from X. A review lost an acknowledged batch with it, and one faulty disk.
X was declared lost, came back and was activated. X and B acknowledged a batch, X stopped, and B's disk was put back from a copy. That disk's cached map
still said "lost", so B did not wait, and the cluster went on `healthy` without the batch. Emptying B's disk in use did the same, because nothing
ever cleared the set of lost nodes in B's memory.

| Option | Why not |
|---|---|
| Clear the set on activation | Leaves the cached map, and a node that misses the activation |
| Also have X's peers acknowledge the activation before X counts again | X must be fenced until they have. X may only have been paused, so that needs a filter on every Raft message, and a durable record that an emptied disk does not have |
| Always ask the catalog | The catalog may be one of the groups that wait |
| **Let a declaration cover only replicas that have not run since** | Chosen |

"X is lost" is a statement about the moment of the declaration. If B's replica has not run since that moment, X and B cannot have acknowledged anything since, so skipping X risks
only what the operator accepted. `DeclaredLosses` holds that rule, as one comparison of two readings of the process's monotonic clock. It is in memory
only, so no disk can bring a declaration back, and safety does not depend on a withdrawal arriving. (Activation still withdraws it, for a replica that is
waiting for a second peer.)

`LostNodes` supplies the moment in two ways. A waiting replica's node reads its clock, and then confirms the loss through the catalog's log. Or the node that
runs the operator's command reads the peer's clock, and sends the reading back with the declaration, so that a message delayed for any time does no harm.

**The cost.** If the catalog itself waits again before X is replaced, as on three nodes with no spare, the operator must repeat the command. The status names
the node that is awaited. We preferred that stall to adding a second protocol.

**What remained,** [until it was mended](../bugs/lost-node-votes.md). A lost node that runs again without being activated still votes, and its peers may still skip it. The status does not count its copies, and is
`degraded` until it is activated or replaced.

The same rule fixed a second use of a cache. A node deleted a replica on the word of its cached map and of any replica that said it led, though the map may be
old and the leader deposed. It now confirms the record through the catalog's log first.

## A node that dies while the cluster forms

A group is founded when all its first members say that they hold nothing. If one had died, the group never had a leader to report it, and stayed unavailable
even after `admin lost`.

The review proposed a new placement once the other two say that they hold nothing. That is unsafe by itself: the dead node and one of the two may have founded
the group and acknowledged a batch, and that one's disk may since have been emptied. A second founding with other members would also give two logs the same first
position. So the members stay as they are, and there are two smaller changes:

- Before the first placement the catalog's leader asks every data node to answer, and reports the silent ones after `--repair-after`. They are given nothing.
- A majority may found a group without a member that is declared lost. Ordinary repair then replaces it. This covers a death just after the placement, for which a partition
  [no longer needs the operator](../bugs/death-before-founding.md).

## Tests

All three tests of `ReplicaCopiesIT` fail on 8e57a56. So does the fault suite's `old-copy-from-a-loss`: there plans lacked acknowledged batches, and `latest` went
back from plan 52 to plan 50. The suite had missed this because it never activated a node that it had declared lost.
