# Two tests raced with their own set-up

> FencingTest, BatchAllowanceTest

**Found by.** One run of the unit tests on crowded cores.

**How it showed.** `FencingTest` missed an acknowledged line after a declared loss beside an old disk. `BatchAllowanceTest` waited for a measurement that never came.

**Cause.** Both are from reading. The first cut the third replica off as soon as two had acknowledged, and then destroyed those two copies. The second moved its clock before it raised the lag, so the measuring could end.

**Fix.** The first waits until all three have the lines. The second raises the lag first.

**Cost.** None.

**Tests.** `FencingTest.aDeclaredLossDoesNotStandInForTheOtherHolder`, `BatchAllowanceTest.largeBatchesThatAreStuckKeepOutOnlyThoseOfTheirOwnPartition`.
