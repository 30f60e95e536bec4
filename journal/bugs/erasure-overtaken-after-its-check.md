# An erasure's revision was checked by its leader, and not in the log

> RM6

**Found by** reading the code.

**How it showed.** In a test, another erasure is applied between the check and the entry, as if the leader had lost the lead and won it back. The late one then took every drop.

**Cause.** Replicas know only bounds on the version of the latest erasure, and different ones, so the log could not compare revisions.

**Fix.** The leader still compares them, and from level 8 its entry names the version at which it did. The log refuses it if an erasure or a purge has come since, which the stored polygons and seals tell alike in every replica. The leader then checks again.
`lastRemoval` would not do: a checkpoint may keep only a bound on it, so replicas could fork. The log misses only an erasure that took nothing and brought the unpurged polygons past 250,000 vertices, when a box stands for them all.

**Cost.** Nine bytes an erasure, and a pass over the polygons that are kept.

**Tests.** `ConditionalRemovalsTest.theLogRefusesAnErasureThatWasOvertakenAfterItsCheck`.
