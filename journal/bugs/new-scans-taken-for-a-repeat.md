# New scans at old places were refused as a repeat

> WL3, WL3b, WH1

**Found by.** An independent tester of the fixes.

**How it showed.** Release 0.2.0 had saved 60 days of GPS scans at 100 lockers. After the upgrade, each of ten new days got a 409.

**Cause.** [An opening's sample](old-load-with-counts.md) counted as held to other digits if most of its places had any drop within a float's rounding, which is about a metre. Where deliveries recur, one always is. And only x and y were compared, so other heights at old places were refused too (WL3b).

**Fix.** Where most of those places have further drops just beyond that distance, one rounding must also explain most of them. Either the partition holds exactly their floats, or their first decimals; or it holds drops that round to the sample's own digits. Beyond two axes it asks for the nearest drops, and compares every axis.
Our first version asked that everywhere. A tester found that it saved 32 of 96 repeats, such as floats written to ten decimals (WH1): no list of roundings is complete. Places that stand apart are now refused as before.

**Cost.** Up to 115 more queries, for a sample that was refused before. In a crowd, a rounding that is not on the list, such as of one column only, counts twice. A new day is still refused if it has fewer digits than the old ones, and so many scans lie at each place that some round to its own.

**Tests.** `CountsOnceIT.newScansOfAnOldPlaceAreNoRepeatButTheirRoundingsAre`, `CountsOnceIT.soAreRoundingsToDecimals`, `LoadSampleCheckTest`.
