# An emptied disk caught up from an old one while the third replica was down

> KL1a

**Found by** an independent tester.

**How it showed.** On five machines, three replicas saved a batch and died. One disk was emptied, one put back, and the third stayed down. A complete plan had 20 of 30 drops.

**Cause.** A start may miss one member if every other vouches. The rule assumes one faulty disk, but the emptied replica did not count its own: it took the word of a peer that had restarted too. An entry that all three have needs no mark, so the witness knew nothing. The catalog's own group had the same gap.

**Fix.** A replica that is empty, or has lost entries which no peer shows, misses a member only if all the others run. [The decision](../decisions/waiting-for-evidence.md) has what is left.

**Cost.** A power cut, an emptied disk and a machine that never returns now need `depot admin lost`. Any two of them need nobody.

**Tests.** `WitnessTest.anEmptyDiskAndARestartedOneWaitForTheThird`, `ThreeDisksTest.anEmptiedDiskDoesNotRelyOnOneThatMayBeOld`, the model's `EMPTIED_DISK_TRUSTS_A_RESTART`, and the lab's `KL1a`.
