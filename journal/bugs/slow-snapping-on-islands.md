# Drops on an island snapped slowly

> UH2

**Found by.** An independent tester of the fixes.

**How it showed.** By road, 20,000 drops on an island without roads added 6 s.

**Cause.** Only stops in the shadow of a single piece of shore were skipped. Behind a fine coast few are, so most stops in reach cost a search of the shores.

**Fix.** `Horizon` merges the directions of all the pieces within each of some distances, and the search skips any box of stops behind them. The results are the same.

**Cost.** Each distance costs a pass over the pieces within it, for a drop whose nearest stop is across water. The verifier keeps its own, slower search.

**Tests.** `ShoresTest.aDropOnAnIslandDoesNotTryEveryStopOfTheMainland`, which counts those searches.
