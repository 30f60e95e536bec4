# A catalog that had shrunk committed on two disks

> KL3

Ids: KL3.

**How it showed.** By reading, and in a test that pinned it: with two of five members silent, the catalog went on with three. Two more lost disks then took plans and
fences that five members would have kept.

**Cause.** It dropped silent members down to three, to let others restart sooner. The placement did the same when no machine was spare, or the zones were uneven.

**Fix.** Both stop at four, whose majority is three disks. Only an operator who drains, removes or declares lost one of the last four machines takes it to three. A
declaration of loss now always reaches the catalog's members, since the silent member that they keep may be one that the map has let go.

That left a way to stay at three: one of five machines is away, another is drained or lost, and the first returns. So in a cluster that has ever had five machines, the catalog
grows to four as soon as four are usable, if the zones allow it.

**Cost,** all in availability.

- A restart beside one dead node needs no operator, as before. Beside two, the catalog stops until one of them returns or is declared lost, if the
  restart comes before `--repair-after` has replaced one, or no machine is spare. A third death stops it too, where it used to go on with two.
- A catalog of five whose zones become uneven keeps four members, two of them in one zone. The loss of that zone loses nothing, but stops the catalog. It used to shrink to one member in each zone.
  No size keeps both promises there: only two machines outlive that zone, and they cannot commit on three disks.

**Tests.** `CatalogMembersTest.aSilentMemberIsDroppedOnlyWhileFourRemain`, `PlacementPolicyTest.aCatalogOfFiveKeepsFourMembersThoughTwoAreAwayAndNoMachineIsSpare`,
`PlacementPolicyTest.aCatalogThatHadFiveMembersHasFourAgainOnceFourMachinesRun`, `RepairIT.aCatalogShrinksToFourOnlyAndAnOperatorRevivesItAfterTwoMoreLosses`.
