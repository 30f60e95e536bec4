# The map kept candidates without their names

> TH5

**Found by.** An independent tester of the fixes.

**How it showed.** A plan among candidates was asked again from the map with nothing changed, and its depots lost their names and codes.

**Cause.** The map took the candidates from `candidate-sites.csv`, which has only coordinates.

**Fix.** The candidates that the shown plan chose get their columns from it. A plan does not store those of the others, so a newly chosen one still has none.
That is open. A fix is possible, but not built: the plan's body would have to store up to a million rows of columns, within its one message, and `candidate-sites.csv` to serve them.

**Cost.** None.

**Tests.** `MapRulesIT.keptCandidatesKeepTheirNamesAndCodes`.
