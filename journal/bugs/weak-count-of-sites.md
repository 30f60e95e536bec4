# A search for the fewest sites proved far too few

> UH6

**Found by.** An independent tester of the fixes.

**How it showed.** `--radius` with `--capacity` proved 85 sites where the weight alone needs 289.

**Cause.** To keep to its time, the last proof ended after a second if it had any bound.

**Fix.** That limit is undone.

**Cost.** The proof can again run some seconds past the time on busy cores.

**Tests.** `SearchesUnderARuleTest.theLastProofOfTheFewestSitesIsNotCutShort`.
