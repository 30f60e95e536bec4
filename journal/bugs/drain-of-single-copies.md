# A small cluster of single copies could not drain its plans

> TO3

TO3. A tester of the operator's tools found it.

**How it showed.** On a `--single-copy` cluster of two or three nodes, `depot admin remove n0` said "n0 still holds 1 plans" for ever.

**Cause.** A holder was taken off a plan's list only if the list had more than three, whatever the cluster promises. No node was left to make a fourth.

**Fix.** `PlanRepair` also takes off the holders that are draining, removed or lost, once the others have shown the promised number of sound copies while they were listed. A holder that is only silent stays listed, and does not count.

**Cost.** None. With three copies promised, nothing changes.

**Tests.** In `PlanRepairTest`: `withSingleCopiesADrainedNodeGivesUpItsPlansThoughNoSpareIsLeft`, and the two after it for the cases in which the node must keep them.
