# The map kept candidates without their names

> TH5, WJ4

**Found by.** An independent tester of the fixes.

**How it showed.** A plan among candidates was asked again from the map with nothing changed, and its depots lost their names and codes.

**Cause.** The map took the candidates from `candidate-sites.csv`, which has only coordinates.

**Fix.** The candidates that the shown plan chose get their columns from it. A plan does not store those of the others, so a newly chosen one still has none.
That is open. A fix is possible, but not built: the plan's body would have to store up to a million rows of columns, within its one message, and `candidate-sites.csv` to serve them.

We tried to let a tab remember its last upload, and to use it for a plan with the same candidates. A tester of that fix opened another person's plan, made from a newer file, and the what-if silently gave a site its old code (WJ4). A wrong code is worse than none, so it was undone.

**Cost.** None.

**Tests.** `MapRulesIT.keptCandidatesKeepTheirNamesAndCodes`.
