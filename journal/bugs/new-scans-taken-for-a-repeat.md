# New scans at old places were refused as a repeat

> WL3, WL3b, WH1, WJ1

**Found by.** An independent tester of the fixes.

**How it showed.** Release 0.2.0 had saved 60 days of GPS scans at 100 lockers. After the upgrade, each of ten new days got a 409.

**Cause.** [An opening's sample](old-load-with-counts.md) counted as held to other digits if most of its places had any drop within a float's rounding, which is about a metre. Where deliveries recur, one always is. And only x and y were compared, so other heights at old places were refused too (WL3b).

**Fix.** Beyond two axes the check now asks for the nearest drops, and compares every axis (WL3b).

WL3 itself is open, after two attempts that testers broke. The first refused only if one of a list of roundings explained most places, and saved 32 of 96 repeats, such as floats written to ten decimals (WH1). The second asked that only where drops are crowded, and the same repeats counted twice there (WJ1).
No list of roundings is complete. To count a file twice is worse than a refusal that names `--load`, so both are undone.

**Cost.** None.

**Tests.** `LoadSampleCheckTest`, `CountsOnceIT.soAreRoundingsToDecimals`. `CountsOnceIT.newScansOfAnOldPlaceAreNoRepeatButTheirRoundingsAre` shows what is left.
