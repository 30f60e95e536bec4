# A fixed depot took a candidate's id

> PL7

PL7.

**How it showed.** A depot with no id was given that of a candidate that was not chosen, and lost it when a later plan chose that candidate.

**Cause.** New ids were above those of the chosen candidates only.

**Fix.** `SiteLabeller` numbers above all the candidates.

**Cost.** None.

**Test.** `DistinctSitesTest.aFixedDepotIsNotGivenTheIdOfAPlot`.
