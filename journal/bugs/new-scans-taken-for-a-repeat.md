# New scans at old places were refused as a repeat

> WL3, WL3b

**Found by.** An independent tester of the fixes.

**How it showed.** Release 0.2.0 had saved 60 days of GPS scans at 100 lockers. After the upgrade, each of ten new days got a 409.

**Cause.** [An opening's sample](old-load-with-counts.md) counted as held to other digits if most of its places had any drop within a float's rounding, which is about a metre. Where deliveries recur, one always is. And only x and y were compared, so other heights at old places were refused too (WL3b).

**Fix.** One rounding must also explain most of them. Either the partition holds exactly their floats, or their first decimals; or it holds drops that round to the sample's own digits. Beyond two axes it asks for the nearest drops, and compares every axis.

**Cost.** Up to 50 more queries, for a sample that was refused before. A new day is still refused if it has fewer digits than the old ones, and so many scans lie at each place that some round to its own.

**Tests.** `CountsOnceIT.newScansOfAnOldPlaceAreNoRepeatButTheirRoundingsAre`, `CountsOnceIT.soAreRoundingsToDecimals`, `LoadSampleCheckTest`.
