# The library took a ring that was open by a hair

Found by reading the code.

**How it showed.** `Polygon` accepted a ring that began at y = 1e-170 and ended at y = 0. A ray from a drop at y = 0 passes through that gap, and so puts the drop on the wrong side.

**Cause.** The ends were compared by their distance, whose square underflows. Commands and nodes were not affected, since they refuse coordinates that small.

**Fix.** The coordinates are compared.

**Cost.** None.

**Test.** `LibraryChecksTest.aRingThatIsOpenByAHairIsRefused`.
