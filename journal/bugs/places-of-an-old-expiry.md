# A purge left a plan that was given a place which 0.2.0 had expired

> RV2b, VG7

**Found by.** A reviewer of the purge.

**How it showed.** A plan with a fixed depot on an expired drop was served after a purge.

**Cause.** That release recorded no places for an expiry.

**Fix.** An expiry's receipt now says whether it did. In a plan from before one that did not, every given place without a drop counts as removed. For the first purge after it, so does one in any later plan (VG7). That is how long a recorded place counts, and later purges then withdraw nothing for it.

**If 0.2.0 made that first purge, the later plan stayed** (VG7b). A partition kept only the version of its last purge, and not which release made it. Now a purge of level 7 ends with `EndPurge`, which notes in an empty version that it has followed that expiry, and only this note ends the wide rule. So no file changes its format, and a partition without such an expiry gets no version. A purge that sealed its places below level 7 leaves no note, since a replica of 0.3.0 may have answered it. A cluster that 0.3.0 had purged rightly pays once more.

**Cost.** A purge also withdraws, once, the plans whose fixed depots, candidates or areas never were on a drop. Nothing can tell them apart.

**Tests.** `lab/tests/known_issues/run RV2b VG7 VG7b`, and `RemovedPlacesTest.anUnrecordedExpiryCountsForEveryPlanUntilAPurgeOfLevel7`.
