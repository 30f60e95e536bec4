# The map kept candidates without their names

> TH5

**Found by.** An independent tester of the fixes.

**How it showed.** A plan among candidates was asked again from the map with nothing changed, and its depots lost their names and codes.

**Cause.** The map took the candidates from `candidate-sites.csv`, which has only coordinates.

**Fix.** The candidates that the shown plan chose get their columns from it. A plan does not store those of the others, so a newly chosen one still has none.
A tab now remembers the last table that was uploaded in it, also over a reload, and uses it if it has just the plan's candidates and agrees about the chosen ones.

It stays open for a plan that was asked elsewhere. The page cannot mend that: two questions that differ only in the name of a candidate that is not chosen leave the same plan and the same files in the cluster.
The plan's body would have to store up to a million rows of columns, which changes its stored form.

**Cost.** Up to a million characters of the tab's storage, until it closes or signs out. A larger table is not remembered.

**Tests.** `MapRulesIT.soDoThoseThatTheTabUploadedBeforeAReloadButNotAnotherPlans`. `MapRulesIT.keptCandidatesKeepTheirNamesAndCodes` shows what is left.
