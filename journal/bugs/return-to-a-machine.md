# A node that returned to its former machine ran beside a peer

> TO9

TO9. A reading of the code suspected it, and a tester of the operator's tools showed it.

**How it showed.** A node moved from machine A to D, and was killed just as the catalog accepted that. A peer of its partition took A. The node was then started on A again, together with a seed that had been down all along,
while the others were out of reach. It ran its partition. With the third member dead, a batch was acknowledged with both copies on A. If any node with a newer map answers at the start, nothing goes wrong.

**Cause.** The map is saved about once a second, so the one on the disk still gave the node machine A. The label is checked only before a replica starts.

## The first fix: a marker

Before it asked for another label, a node synced the empty file `map.moving`, and started no partition while that existed. It needed a second fix at once: a node that waited so reported that it had
started its replicas, and `admin lost` would not have waited for it. And it left two holes. A disk that is put back from before the move has no marker. The catalog's own replica could not wait for it, or a catalog would wait for itself.
We believed that closing them took a call to the catalog at every start. An aimed trial on real processes then had a batch acknowledged by two nodes on one machine, while `/readyz` said "runs no partition".

## The fix: the leader counts machines

No map can say where a process runs now, but the process can. Each reply to an append states its machine (`TwoMachineRule`). Ratis commits nothing without the leader's own copy, so the leader
counts a follower on its own machine only as far as a member on another machine has acknowledged. That holds for the catalog as for the partitions, and costs a few bytes in each reply.

| Option | Why not |
|---|---|
| Refuse every reply from the leader's machine | A replica may move between two nodes of one machine. The newcomer would never catch up |
| Count each machine once towards the majority | During such a move, the death of one other member would stop a group that has two sound machines |
| Stop the replicas once the node hears of its move | It shortens the exposure, and does not end it |

The marker is gone, and so is the rule that a moved member of the catalog first asks where the others are: it now starts at once. A replica that runs on a peer's machine answers its leader, so nobody
would report it. Its node therefore asks to be replaced once the catalog has refused its label for the repair delay.

A node whose own map shows the move still starts no partition. Safety no longer rests on that, but it keeps a replica that is no further copy from being counted on, as the holder of a fence for instance.

A cluster of single copies waives the rule, since a copy moves by way of a group of two. A node of release 0.1.0 states no machine and counts none, so the rule holds in a group once its members are upgraded.

**Tests.** `SharedMachineTest` and `NodeRegistrationTest.aNodeThatStaysOnItsPeersMachineAsksToBeReplaced`.
