# A map that the catalog has forgotten spreads to every node

> JB3

**Found by.** A developer, who started the newcomer again after [two old disks had gone on without it](loss-stayed-silent-after-a-return.md). That takes more than the fault model allows.

**How it showed.** It was first taken for a fault of the newcomer alone. On real processes, all four nodes had its map within 20 s: epoch 8, with a drain and two moves that the catalog, at epoch 3, had never heard of.
The status stayed `degraded`. The loss of batches was reported, as it should be.

**Cause.** Maps are compared by epoch alone, since only committed ones exist. A catalog that has lost entries breaks that, and its own next maps are ignored as older.

**Fix.** None is possible with the present entries and messages.

- A node can find out that its map is ahead of the catalog's, and drop it. But the next exchange with any node that has not yet done so brings it back, since an offer says only its epoch.
- The catalog could raise its epoch past the other's. But an update carries only the records that have changed since the receiver's epoch, and never removes one. So the forgotten records stay, unless the catalog stamps all of its own anew, which no entry does.
- Once the catalog has reached that epoch by itself, nothing shows any difference.

An offer would need a digest of its map, and a node would have to take the catalog's whole map when they differ.

What works is to stop every node, move the newcomer's directory aside, delete the file `map` in each other node's directory, and start them all. They then take the catalog's map.

**Cost.** That stops the cluster once.

**Tests.** The lab's case `JB3` is expected to fail, and `JB3-remedy` holds.
