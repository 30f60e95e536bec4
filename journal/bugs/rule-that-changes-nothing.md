# A rule that changed nothing gave a worse plan

> K58, K59

**Found by.** A reading of the documents.

**How it showed.** For 100 sites among 200 towns, a capacity of all the weight gave a radius 27% longer than none, and a bound 30% lower. A cover that left no drop out lost 11% and 5%.

**Cause.** Each rule has searches of its own, on counted cells, and they never used the stronger plain ones.

**Fix.** `PlainSearches` tries those first, and goes on with them unless the rule matters. A plain certificate becomes one of boxes (`ProvedBoxes`), so it is a floor under any capacity. See [the decision](../decisions/plain-searches-under-a-rule.md).

**Cost.** Where a capacity does bind, or a cover leaves out [only a few drops](wide-covers-lost-search-time.md), the rule's own searches have 15% less time. The plain searches are not tried with under 200 KB of heap for each site.

**Tests.** `SearchesUnderARuleTest.aRuleThatChangesNothingCostsNothing`.
