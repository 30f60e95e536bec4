# A purge passed over a plan from before a declared loss (TL1)

> TL1

Suspected by a tester of the operator's tools, and then shown on six processes.

**How it showed.** A plan of version 4 had a site on an address from version 1. A declared loss took the partition back to version 1, and the address was erased as version 2. `depot purge` exited 0, and the plan still served the address.

**Cause.** A purge examines only the plans from before its removal, [so that it ends](purge-rounds.md), and it told them by their versions. After a loss, [versions are used again](reused-versions.md).

**Fix.** It also examines a plan whose version the partition no longer has, or has with another digest (`LossCheck`). If a replica cannot tell, the plan is examined.

**Cost.** For each plan that seems later than the removals, one small call to a replica of each purged partition. A plan from before the loss is also withdrawn if it shows a drop that was lost and not erased,
as one with a lower version already was. The status then no longer names it as covering lost batches.

**Test.** `LostBatchesIT.aPurgeWithdrawsAPlanWhoseVersionWasReusedByTheErasure`.

## Still open

Closed since, by [a purge by area](../decisions/purge-by-area.md). This is how it stood before.

An erasure that finds no drop is no removal. So a purge may leave a plan that shows an address whose batch was lost before it could be erased. Delete such a plan by hand.
A tester of this fix showed it on six processes: the erasure took 0 drops, the purge said that there was nothing to purge, and the plan still served the address.

No fix was built. A partition would have to record an erasure that takes nothing, which needs a format level. Or every purge would have to withdraw the plans that show a lost drop, erased or not,
and those are the only record of what was lost. `PlanInspectorTest.aPlanThatShowsAnAddressWhichWasLostBeforeItsErasureIsWithdrawn` was expected to fail.

A node of f44dca0b still tells plans by their versions. In a mixed cluster the others withdrew the plan, the purge exited 0, and that node kept its file. A second purge, after its upgrade, deleted it.
