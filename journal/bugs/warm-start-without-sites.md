# A plan after one with no new site was not searched for

Found in a review. It has no id.

**How it showed.** A plan needed no site beside the fixed depots, and then many drops arrived. The next plan's radius was a third above a fresh plan's, and with `--max-moved 20` the question was refused.

**Cause.** The search for sites only moves the sites that it is given, and it was given none. The earlier bound was 0, from which the search for a bound gets nowhere.

**Fix.** Such a search starts from farthest-first sites, as many as the limit on moves allows, and from their bound.

**Cost.** None.

**Test.** `WarmStartWithoutSitesTest`.
