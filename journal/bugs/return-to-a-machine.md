# A node that returned to its former machine ran beside a peer

> TO9

TO9. A reading of the code suspected it, and a tester of the operator's tools showed it.

**How it showed.** A node moved from machine A to D, and was killed just as the catalog accepted that. A peer of its partition took A. The node was then started on A again, together with a seed that had been down all along,
while the others were out of reach. It ran its partition. With the third member dead, a batch was acknowledged with both copies on A. If any node with a newer map answers at the start, nothing goes wrong.

**Cause.** The map is saved about once a second, so the one on the disk still gave the node machine A. The label is checked only before a replica starts.

**Fix.** Before it asks for another label, a node creates and syncs the empty file `map.moving`. It deletes it once the catalog has accepted the label that it runs under, and the saved map shows that.
While the file exists, the node starts no partition, and keeps asking.

**Cost.** A node that was stopped during a move needs the catalog once before its partitions start, even under its old label. If the catalog is gone for good and no peer has taken that label, delete the file.
A node that cannot create the file does not change machines. Earlier releases ignore it. After a move on a full disk the file stays, and the next start needs the catalog once.

**Tests.** `ReturnToFormerMachineTest`.

## A waiting node passed for one with no replica

A reading of that fix found it; it was not shown on real nodes. A node that waited under its recorded label reported that it had started its replicas, and listed none.
So `admin lost` would not have waited for it as a [forgotten newcomer](forgotten-newcomer.md), and an old disk could have run without its batches.
Its report now says that it is still starting. Where a group has no running majority and no fence, `admin lost` then waits until the catalog has accepted that node.
Test: `ReturnToFormerMachineTest.itsReportSaysThatItHasYetToStartThem`.

## What remains

- A disk that is put back from before the move has no such file, and looks like that of a node that never moved. To ask the catalog at every start would stop all restarts while it is down.
- The catalog's own replica does not wait for the file. A catalog that has lost a member could otherwise wait for itself, with no way back to the old label.

Both need the same return, and a start at which only old maps answer. The node hears of its move within seconds, and is then not ready, but replicas that have started run until it is restarted.
To stop them at that point would shorten the exposure, and not end it. That was not tried.
