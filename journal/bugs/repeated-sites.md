# A plan listed one place as several depots

> PL4

PL4.

**How it showed.** Under a limit on moves, 250 sites stood at 208 places. A candidate was chosen twice. Other plans had sites that served no drop.

**Cause.** A search leaves the sites that it has no use for on top of others, and recentring can take all of a site's drops. The sites were published as they were.

**Fix.** `Searches` removes repeats, so that they can be put to use, and a first draft moves its idle sites to the worst served drops. After the final audit, `SiteEvaluation` merges any that are left, and leaves out new sites that serve nothing, unless they stand for given ones.
That alone gave the demo 1,999 sites in 2 of 366 searches. So after a search, if the final audit was quick, idle sites move to the worst served drops and the audit runs once more.

**Cost.** A plan may show fewer than k sites, with the same radius. With nearly as many sites as places, a first draft takes about ten more passes over them.
A plan with an idle site takes one more audit, of under half a second.

**Test.** `DistinctSitesTest`.
