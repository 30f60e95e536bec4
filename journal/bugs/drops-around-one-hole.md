# The verifier kept every drop on the rim of one hole

> KL26

KL26.

**How it showed.** With a limit of 128 KiB, the verifier held tens of thousands of drops that lay on a circle just beyond a hole of a solid disc. With millions it ran out of heap.

**Cause.** A region that is small beside its hole grew instead of being halved, and kept each drop that no other made needless. On a circle about the region none does. Regions were
[put off to another pass](discs-in-several-passes.md) only whole, and the first never.

**Fix.** One region may take an eighth of the limit. Beyond that it is halved: the first half that is not yet filled takes the drops, and the other waits for another pass. A region that cannot be halved
keeps only its nearest drop, on which alone its verdict rests. Equal drops are now found by sorting, since the set that found them took six times the memory of the drops.

**Cost.** More passes, only where one region is that large: 6 to 34 in the test, which has room for 5,000 of its 100,000 drops.

**Tests.** `DiscsInSeveralPassesTest.theVerifierKeepsToItsMemoryAroundOneHole` and `oneHoleIsJudgedExactlyWithinThatMemory`.
