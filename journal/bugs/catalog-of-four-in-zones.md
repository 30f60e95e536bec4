# A catalog that never had five members kept two of four in one zone

> KL3, the cost of its fix

Ids: KL3, the cost of [its fix](catalog-of-four.md).

**How it showed.** With four seeds, and zones of 2, 1 and 1 machines, or 6, 1 and 1, the catalog kept four members. The loss of the first zone stopped it. Before that fix it had one member in each zone, and went on.

**Cause.** The floor of four was applied to every catalog. Only one that has had five has promised to commit on three disks.

**Fix.** In such zones the catalog goes down to three again, if the map proves that it never had five: the cluster never had five machines, or its members are still its seeds.

**What remains.** One that has had five cannot keep both promises in such zones. At most two machines outlive the large zone, and they cannot commit on three disks. It loses nothing, and waits for that zone.
The same goes for one whose four seeds were changed before its zones became uneven, since the map keeps no history.

A catalog stays in two zones only while no node of a third can take a member. In a thousand random histories of deaths and changes of zone, it used three zones once its nodes were back, and outlasted any one wherever five members could.

**Cost.** None, compared with 80a66a99.

**Tests.** `ZonePlacementTest.onlyACatalogThatHasHadFiveMembersKeepsFourInUnevenZones`, `ZonePlacementTest.onceItsNodesAreBackTheCatalogIsSpreadAsWellAsItsZonesAllow`.
