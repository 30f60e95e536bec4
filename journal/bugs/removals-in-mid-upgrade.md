# In mid-upgrade, a removal had no guard, and an expiry rewrote the backups

> A1, A2

**How it showed.** An independent tester ran this release's `depot erase`, with no `--expect`, while one node of three still had 0.3.0. It took every drop. An expiry with the right count, sent to an upgraded node, took its drops from the existing backup too, if the old node ran the backup job.

**Cause.** The clients asked for a count only if a dry run said `needsExpect`, which an old node never says. And an old node treats an expiry as a removal that backups must get.

**Fix.** Below level 7, which an old node shows by naming no level, both clients refuse an expiry and any erasure of over 1,000 drops in a partition. Upgraded nodes refuse that expiry too. A small erasure, which may have a legal deadline, goes on.

**Not chosen.** To let the client judge the 1% itself: an old node refuses `?expect=` and a new one demands it, and a retry may reach either.

**Cost.** Those removals wait for the end of the upgrade. An old client through an old node does as 0.3.0 did.

**Test.** `RemovalsInMidUpgradeTest`, `PartitionHostTest.noMonthExpiresByHandUntilEveryNodeKeepsThatFromTheBackups`, and `test_replies.py`.
