# A map that the catalog has forgotten spreads to every node

> JB3, WF4

**Found by.** A developer, who started the newcomer again after [two old disks had gone on without it](loss-stayed-silent-after-a-return.md). That takes more than the fault model allows.

**How it showed.** It was first taken for a fault of the newcomer alone. On real processes, all four nodes had its map within 20 s: epoch 8, with a drain and two moves that the catalog, at epoch 3, had never heard of.
The status stayed `degraded`. The loss of batches was reported, as it should be. If that map had a partition which the catalog had lost, the nodes waited for it for good (WF4).

**Cause.** Maps were compared by epoch alone, since only committed ones exist. A catalog that has lost entries breaks that, and its own next maps were ignored as older. Such a map also passed for confirmed, since it was no older than the catalog's.

**Fix.** Three signs show a fork, and none can be false:

- the catalog applies a command at a lower epoch than its sender had before it. The catalog's leader sends one whenever gossip has put its map ahead of its own replica;
- two maps of one epoch have different digests, which each offer now carries. That finds a fork after the catalog has passed the forgotten epoch by itself;
- an update names a node or a group that the receiver's map lacks.

A node that has seen one confirms no map, and commits `Outrank`. The catalog's epoch then jumps to the next multiple of a billion, a *generation*, and a map of an earlier generation is replaced whole.
A replica of a partition that only the forgotten map had is set aside. If that partition was open, its loss is recorded, and it is added again.

| Option | Verdict |
|---|---|
| A node drops a map that is ahead of the catalog's | The next exchange brings it back |
| A term, or a hash of the history, in the epoch | The forgotten map *descends* from the catalog's, and terms are used again |
| Take no map from a peer until the catalog has confirmed it | A newer map is what keeps old disks of the catalog from starting alone (`MapSurvey`), so maps must spread while it is down |
| Raise the epoch just past the forgotten one | A second node, with a later forgotten map, would win again. It also needs a field that says when to send the whole map |
| A generation as a field beside the epoch | Epochs would fall, and saving, gossip and revisions rely on their rising |
| Give every record the new epoch too | Needless once whole maps are sent, and a node's newer record withdraws a loss that has just been declared |
| Only replace the map | WF4 without a backup store would turn from a stall into complete plans that lack a partition, though a node had proof of it |

**What remains.** A forgotten map still spreads for the second or so until the leader has seen it. Moves, deletions and losses are confirmed with the catalog, record by record, so they do not follow it.
`Outrank` needs level 7: a cluster that meets this at level 6 must stop all nodes, move the returning node's directory aside, and delete the file `map` in the others'.
A node that is killed between taking the catalog's map and recording a partition's loss forgets that evidence; its replica then stays where it is.

**Cost.** A digest in each offer, computed once for each map. A cluster with no fork sends no more commands.

**Tests.** `ForgottenMapsTest`, and the lab's `JB3`, `JB3-partition` and `WF4`. The set-up of `JB3` had failed in two runs of five: if the catalog drops the dead member first, it rightly keeps the draining one. That member now runs, and is put back, which gives the same disks.
