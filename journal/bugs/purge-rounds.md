# Each later removal gave a purge one more round (IC11)

> IC11

**How it showed.** In `independent-check/run removals --seed 903`, with no fault, `depot purge --wait 40` did not end. Its partitions were done after 15 s, but each round of 13 s withdrew another plan. Nothing was lost or wrong.

**Cause.** A round that deletes a plan is followed by another, since a repair may have copied it meanwhile. Each round examined every plan again, on a new cut.
So a plan that had passed was withdrawn for a removal that came after the purge began, and while removals went on, a purge could take a round for each plan.

**Fix.** A node remembers which bodies have passed in this purge, and examines only those that are new to it. A pass holds for good, because its cut came after all the purge's removals. A purge is known by its points, which name entries of the logs.

A purge that gives up also says now that the plans which are still being examined may yet be withdrawn.

**Cost.** The keys of a node's plans, for each of the last four purges. A plan that shows a drop which was removed during a purge may be left to the next.

With the same seed, all three purges then exited 0, and none withdrew plans in more than one round. That run had another breach, [IC4](starved-curve.md).

[A purge by area](../decisions/purge-by-area.md) has since replaced that part of the purge; see `PlanPurgeTest`.
