# A refusal kept an erased drop in the catalog (ST4)

> ST4

**How it showed.** The refusal of a radius names a drop that is out of reach. After that drop was erased and purged, the catalog's log still had the text, and served it.

**Cause.** An asynchronous request's refusal is stored in its note, which no purge touches. The planner logged it too.

**Fix.** The note and the log get the text without the drop and its distance. Only a client that waits is told them.

**Cost.** An asynchronous client must ask again to learn the drop.

**Notes of an earlier release** still stayed on disk after a purge that exited 0. Now `BeginLevel3` takes the drops out of the chain's notes. In a purge each node searches the files of its replica of the catalog
for such a refusal, and if it finds one, pads the log until a checkpoint has replaced them. Below level 3 that purge fails, and says to finish the upgrade.

**A bug of this fix.** The search took the refusal's base64 form for a refusal in a checkpoint too. That form is a valid name for a plan, so any user could make every purge fail. A checkpoint
is now searched for the plain text alone.

**Tests.** `AsynchronousDeadlineTest.theCatalogKeepsNoDropThatARefusalNames`. [A purge by area](../decisions/purge-by-area.md) has since replaced that part of the purge; see `PlanPurgeTest`.
