# The id of a closed site was used again

> KL18

KL18.

**How it showed.** The site with the greatest id closed in a plan that opened none, and a later plan gave that id to a site elsewhere. Also, fixed depots at one place swapped
their ids from plan to plan, unless their file gave them.

**Cause.** New ids were above those of the sites that a plan started from, and a plan knew no others. Among earlier sites that were equally near, the k-d tree's order decided.

**Fix.** A plan carries `nextSiteId` on to the next, on a cluster, in the library and through `--from DIR`. Of equally near sites, the one at the same place in the list comes first.

**Cost.** `plan.json` has a new optional field, written only when the sites do not imply it. Earlier releases ignore it, so a plan that one of them makes forgets it. So does
`--from` with a bare file of sites. `--from DIR` now also reads that directory's `plan.json`.

**Test.** `DistinctSitesTest.theIdOfAClosedSiteIsNotGivenToAnother`, `DistinctSitesTest.fixedDepotsAtOnePlaceKeepTheirOwnIds` and `HandOffTest.theIdOfAClosedSiteIsNotGivenToAnother`.
