# Short searches under a cover proved less

> UH5

**Found by.** An independent tester of the fixes.

**How it showed.** With a cover of 99.9%, 300,000 drops, k = 50 and one second on busy cores, the radius was 95 to 105 km, where 0.2.0 had 87 to 88. With k = 500 and two seconds the bound was up to 11% lower.

**Cause.** Both searches waited for the start of [the plain ones](rule-that-changes-nothing.md), for up to half of the time. Where many drops are left out, those give no bound, and their sites are seldom kept.

**Fix.** They are tried only if at most 16 drops, or 4% of k, may be left out. Their start is charged to the search that wants it. That second change alone left the radius at 90 to 99 km.

**Cost.** A cover that leaves out more, and yet changes nothing, has only its own searches, as in 0.2.0.

**Tests.** `SearchesUnderARuleTest.aCoverThatLeavesOutManyDropsSpendsNothingOnThePlainSearches`.
