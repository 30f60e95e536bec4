# An export at a lost plan's version gave other drops

> LE7, LE7b

**Who found it.** An independent tester, on real processes.

**How it showed.** A plan covered version 2, which was lost. After `accept-loss`, its export was 200 with 10 of its 20 drops, or with 10 drops that were never in the plan.

**Cause.** A partition uses lost numbers again until the loss is accepted, and then skips through the rest. Both kinds could be exported.

**Fix.** The acceptance reads the listed plans, newest first, until it finds one that the partition descends from. The partition *disowns* each lost version that they cover, and answers 410 for it. Earlier plans are still exported and verified.
A disowning is the receipt of an empty version, so no file changes its format, and an export asks nothing of the catalog.

**Cost.** One command of format level 6, `Disown`. One look-up of a receipt for each page of an export. The acceptance reads the lost plans and one more.

**Later.** An export takes the plan's `digest` too. The replica compares it with that of the snapshot that it reads, so no loss can come between the check and the page. `depot verify` sends it, and the link to the next page carries it, also in an export of the current version. During an upgrade a replica of 0.3.0 ignores it.

**Without a digest.** Before the acceptance, a number that has been used again is exported as it now stands: that is how drops are rescued. So it is afterwards if the loss was accepted below level 6, or if the plan was no longer listed or could not be read in time. `depot verify` rejects those plans by their digests.

**Tests.** `RecordedCutsTest.noLostVersionOfAPlanIsExportedOnceTheLossIsAccepted` and `aVersionThatWasUsedAgainIsNotExportedUnderItsLostDigest`.
