# Which disk is foreign

> Decide before touching the disk; a running cluster prevails, or else the later one with a quorum

**Problem.** A review emptied a cluster, founded it again with the same commands, and started one node with its earlier disk. In three runs
of three the old drops replaced the acknowledged ones on the intact replicas too. The identity guarded the catalog's commands and the map, but
a Raft group's id was a hash of its name, and the restart gate follows the most advanced log. Our fault suite never made a second cluster.

**Keeping clusters apart** is simple. The identity is mixed into each group's id, written in each checkpoint and in the file `identity`,
and checked on both ports. The catalog's own group needs it before it exists, so the seed with the lowest name draws it and syncs it, and the
catalog is founded once all seeds hold it. The mixing is an exclusive or, so a replica's directory names its cluster, and a damaged `identity`
file is overridden by the identity in the map and the replicas.

**Deciding who is foreign** is harder. To a node, "my disk is foreign" and "theirs are" look the same. The options were weighed on paper.

| Option | Why not |
|---|---|
| Always refuse, and wait for an operator | Safe, but one old disk would stall its groups after a power cut |
| Follow any peer, or any seed | One foreign seed would displace every node that restarts |
| Follow a majority of the seeds or of the catalog | Two foreign disks of three would push out the only true copy |
| Follow only a cluster whose catalog has a leader | Needs no clock, since foreign disks cannot pass the restart gate without the others. But after a power cut with one foreign disk, the true cluster cannot pass it either |

**Choice: a running cluster prevails; if none runs, the one founded last, provided that a majority of its catalog holds it** (`IdentityPoll`).
The identity is a UUID of version 7, so it carries its founding time. A rebuild erases every causal link between two clusters, so nothing but a
clock can order them. A disk moves only for a prevailing cluster that [two nodes already known to this one](attack-reviews.md) hold, and by renaming. Everything else waits, and says who holds what.

An empty node needs the same quorum, or else an answer from every member of the catalog that is not declared lost. The second way keeps the
recovery from one surviving disk.

**The decision is taken once, before the disk is changed.** Starting at once and looking again later would have meant restarting a node inside its
process, and its start would already have changed the foreign disk. The price is that a node that hears from nobody waits, where it used to serve its status.

**Two known nodes were too many.** In the fault suite (seed 6102), one of three seeds had been replaced, and another then got a foreign disk. It knew only one
holder of the true identity, so it waited for good, and three partitions and the catalog waited for it. Now one known holder is enough if that cluster's map
has the starting node as a member at its own address, the cluster was founded after the one on the disk, and no other seed holds another. The address alone
[was not enough](attack-reviews.md): a cluster that these machines have left still lists them.

**What remains.**
- A node with a foreign disk waits, and says why, if none of its seeds answers. So does one that has moved or been removed.
- If the foreign disk's cluster still runs elsewhere, and still lists the node as a member at this address, the node returns to it when no seed answers,
  unless [its seeds have changed](../bugs/foreign-disk-silent-seeds.md).
- Two disks of three from a cluster that was founded *later*, or under a wrong clock, make the third set itself aside when it restarts. Nothing is deleted.
- One old disk among emptied seeds is taken for the last survivor. The two cases cannot be told apart.
- A single foreign log file inside a good replica is not recognised as foreign: Ratis's files bear no identity.

**Evidence.** On 8e57a56 `ForeignDiskIT` fails at its first foreign disk: the status shows the former cluster's 40 drops in place of 4, and stays
`unavailable`. The review's own reproduction, with five nodes and 5 million former drops, now ends with exactly the 1,000 new ones.
`IdentityPollTest` walks every mix of true, foreign, empty and silent disks on three and five nodes, in both orders of founding:
a foreign minority is never followed. Four trials of the fault suite, on three to five nodes, had 122 faults, of which 14 were foreign disks and 8 of those
in a blackout; 13,782 batches and 455 plans showed no violation.
