# One command that founds, joins and rejoins

> Unanimous seeds, and a name that outlives the disk

**Problem.** Thousands of machines must form a cluster from one command each, and that same command must work after a node's
directory has been emptied. The danger is that an empty node cannot tell "the cluster is new" from "I have forgotten", and
if it guesses "new" it serves version 0 of a partition that held acknowledged drops.

**Options for founding, weighed on paper.**
- *A `--bootstrap` flag on one node*, as early Consul had. Left in a unit file, it founds a second cluster after the first
  disk swap. `cluster.json` could not hold one command for both cases.
- *A separate `init` call*, as CockroachDB has. Safe, but it is a second step, from a machine that knows when to take it.
- *Unanimous seeds.* A node without a map asks the seeds. If any has a map, the cluster exists. Only when all answer and none
  has one do they found the catalog. One emptied seed therefore joins, or waits.

**Choice: unanimous seeds** (`Bootstrap`). Three things close the gaps that remain.
- *A group is founded once.* Replication founds a group whose members all name each other and hold nothing, which is also
  what three emptied disks look like. So the first leader records `founded` in the catalog, and from then on a node leaves
  itself out of the list that it passes. Such a partition stays missing (`ClusterRestartIT`). The window between a group's first
  election and that record is under a second or so, and `depot up` does not return within it.
- *A founding draws a random identity*, which every catalog command carries. If all the seeds were emptied and founded anew,
  the old nodes would be refused, instead of being shown an empty chain of plans. That was not enough: see [which disk is foreign](cluster-identity.md).
- *Every call names its cluster and its node.* Local clusters reuse ports, and all call their nodes `node-00`.

**Identity comes from the command, not the disk.** A random id on disk is the usual way, and makes an emptied node a new, unknown member.
That needs a change of membership, which needs a leader, which a power loss with one emptied disk may not have. With a lasting
name, the restart gate treats an empty disk as one more old disk. The price is that two processes could share a name and so a
vote. A starting node asks its recorded address, and refuses to run if a process with its name answers. That does not catch one that
is paused or cut off at that moment.

**A wrong guess: that addresses could simply be recorded in the catalog.** If its members all move, as when `depot up` finds a
stopped cluster's ports taken, they cannot reach each other to record it. A moved node now also tells the seeds, and hears who else
has moved, until its record is right (`AddressAnnouncements`).

**Measured**, on 16 cores of a shared machine. `depot up` returns in 5.9 s for 5 nodes at a load average of 10, and in 52 s for 12
nodes with 600 partitions at a load average of nearly 200. Applying 3,000 joins to the map costs 0.13 s of CPU in all.
