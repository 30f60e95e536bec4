# A purge misjudged which sites show a removed drop

> ST3, ST10

ST3, ST10.

**How it showed.** A plan kept a site a nanometre from an erased drop, or exactly on one. Another was deleted because its site at a pole had other coordinates than the drop there.

**Cause.** `NodePurge` took the sites with a radius of exactly 0, and looked them up by their exact coordinates.

**Fix.** It takes the sites whose nearest drop was within a millimetre, and asks whether a drop is still that near, to a micrometre.

**Cost.** A plan with a site on a removed drop is now withdrawn even if that site serves other drops too. A plan made after the removal is not examined, so [it must not keep that site](kept-sites.md).

**Test.** `PlanInspectorTest`.
