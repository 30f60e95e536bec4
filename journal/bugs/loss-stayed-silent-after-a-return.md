# A loss stayed silent though the disk with the batches had returned

> KL1, KL1b

**Found by.** A developer, who ran these two known losses on real processes and then started the newcomer again.

**How it showed.** A group had gone on from old disks while its newcomer was down, [which nothing can prevent](../decisions/two-machines-alone.md#a-newcomer-that-nobody-knows).
When the newcomer returned with the lost batch, the status stayed `healthy`, and a complete plan had 15 of 25 drops.

The model then found a third way there, on five machines. All three replicas save a batch, so it needs no mark. Two disks are faulty, and start while the third is down.
That one was set aside on its return, but plans stayed complete.

**Cause.** A replica compared its log with the group's only if the group listed or invited it. It was also deleted with no comparison, once its node's map had the group elsewhere. And a replica that did differ told the catalog nothing.

**Fix.** Every replica that holds a command is compared, at its start and before it is deleted. If a majority has committed something else, it records a loss, and only then is set aside. The partition is `missing` until `accept-loss`.
A node that is declared lost records none if the group has a witness, since [that has been done](given-up-in-silence.md).

**What remains.** Plans are complete until that disk returns. A member that stopped within about a second of the first lost batch does not know that it was committed, and gives it up like any uncommitted entry.
The newcomer also brings back [a map that the catalog has forgotten](forgotten-map.md).

**Cost.** A call to each member before a replica is deleted, and in each round of one that is outside its group. The entries that differ may hold no batch, so the alarm can be needless.

**Tests.** `ReturningHolderTest`, and the lab's cases `KL1-return` and `KL1b-return`.
