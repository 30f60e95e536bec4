# A brief what-if with shorter trips failed by road

> Found by an independent tester's recorder

**How it showed.** Under a cover, 3 of 12 such questions failed with "Infinite or NaN".

**Cause.** A warm search may lengthen its radius only to the earlier plan's factor times the bound. A base lends its sites without its certificate, so that factor is infinite, and a brief search has a bound of 0 so far. Their product is no number.

**Fix.** `Origin.radiusAsBefore` sets no limit without a factor, as was already so with any bound above 0. Both searches for shorter trips use it. `MixedRulesTest` shows it on counted time.
