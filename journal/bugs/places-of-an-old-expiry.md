# A purge left a plan that was given a place which 0.2.0 had expired

> RV2b

**Found by.** A reviewer of the purge.

**How it showed.** A plan with a fixed depot on an expired drop was served after a purge.

**Cause.** That release recorded no places for an expiry.

**Fix.** An expiry's receipt now says whether it did. In a plan from before one that did not, every given place without a drop counts as removed. A later plan was given its places when those drops were gone.

**Cost.** A purge also withdraws those older plans whose fixed depots, candidates or areas never were on a drop. Nothing can tell them apart.

**Tests.** `lab/tests/known_issues/run RV2b`.
