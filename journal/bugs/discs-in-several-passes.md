# The verifier kept the drops of a disc without limit

> KL26

KL26.

**How it showed.** With fine holes and drops in random order, no part of a disc is full until most drops have been read, and the verifier held them all.

With a heap of 128 MiB, a plan of 1,638 discs over three million drops ran out of memory. It now verifies in two passes.

**Cause.** It read the drops only once.

**Fix.** `DiscSolidityCheck` has a limit: half the heap in `depot verify`, and a quarter in the library. Beyond it, the last regions are put off to another pass over the drops.
A checksum shows that every pass saw the same drops, and a verifier that is finished early rejects the plan.

**Cost.** More passes, only where the limit is reached. A pipe cannot be read twice, so it is then refused by name.

One region could still pass the limit by itself: see [one hole](drops-around-one-hole.md).

**Test.** `DiscsInSeveralPassesTest`, `SolidDiscPlansTest.aVerifierWithLittleMemoryAgreesAfterMorePasses`.
