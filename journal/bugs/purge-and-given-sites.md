# A purge passed over the sites that a question gave

> TO4, in part

TO4. Found by a tester of the operator's tools.

**How it showed.** A plan had a site on a remote address. Its sites were then used with `--fixed`, `depot score` and `--from`. After an erasure and a purge, those plans still served the address.
Two of them said that a drop was exactly there. The planner's log had it too, which is [another entry](drops-in-logs.md).

**Cause.** The purge examined only a plan's new sites.

**Fix.** It examines fixed and scored depots too, by the same test: the plan says that a drop was within a millimetre, and none is now.

**Cost.** A plan is withdrawn also if a real depot stood on a removed drop. The documents promised that already.

**Test.** `PlanInspectorTest.aFixedDepotOrAScoredOneOnARemovedDropShowsIt`.

## Still open

Closed since, by [a purge by area](../decisions/purge-by-area.md). This is how it stood before.

A plan repeats its question. So it has a removed address if the caller gave that in `from` and no site stayed there, or gave it as any kind of site for drops that did not include it, as after the removal.
Such a plan does not say that a drop was ever there.

Two fixes were built as trials in `NodePurge.showsRemovedDrop`, and run once on three processes. One plan started from a drop, and another from a depot 80 km away, where no drop had ever been. Both moved away.
One polygon around both places was then erased, and the cluster purged. The first plan must go, and the second [must stay](../../docs/guide/removals.md#purging-the-disks). Both trials failed, and were taken out:

- **Use the erased polygons:** withdraw a plan if a site of its `from` is in one, and has no drop on it now. The polygon was written into the trial's code. It withdrew both plans, and a withdrawal cannot be undone.
  No finer rule can help, since the polygon and the drops that are left are the same whichever of the two places was the drop. A retraction has no polygon at all.
- **Ask the plan's own cut** which sites of `from` stood on a drop, with `VacatedSites.since`. All three nodes found that cut unreadable, for both plans: a purge gives up the versions from before a removal first.
  Examining the plans before that would help only those of the last minutes, as no older version is kept. It would not help a plan that was made after the removal.

These ways were weighed on paper:

- **Recognise the place.** After a purge the cluster must know nothing of a removed drop. A question that gives its place is then the same as one that gives any other, so no test can tell them apart.
- **Compare with the plans that are withdrawn.** The plan that showed the drop may be gone, or on other nodes, or have been made over files.
- **Store no `from`.** A plan promises all that was asked, and `depot verify` needs those sites to check the moves. A site of `from` that stays, and a fixed depot, are part of the answer anyway.
- **Record which sites of `from` are drops.** That would mend plans made before the removal, but needs a new format of plans, and was not built.

Its test is `PlanInspectorTest.aGivenPlaceInAnErasedAreaCountsBeforeAndAfterTheErasure`.
