# A depot on the rim of a cell lengthened the assignment

> WL10

**Found by.** An independent tester of the clients.

**How it showed.** Under `--radius` with a capacity and a small cover, with fixed depots on drops of a lattice, the radius was up to three times that of a score of the same sites.

**Cause.** The flow begins at a chord of 0, and splits the cells whose balls reach into it. A depot at a corner of a cell is exactly on the rim of its ball, and such a cell was not split. Yet it made the lower bound on the next chord 0, so the flow went to the upper bound: the cells' far corners.

**Fix.** A cell that only touches is split too, after all others.

**Cost.** A few more splits, only on such ties.

**Tests.** `SearchesUnderARuleTest.soHasOneForARadiusWhoseDepotsStandOnDrops`.
