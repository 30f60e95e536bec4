# `compare` did not say what its means left out

> VL9

**Found by.** A review, as a lead that we then reproduced.

**How it showed.** By road, with one of 2,001 drops off the map, the figures were said to be "on the same 2,001 drops", but the mean was of 2,000. A row gave the weight that was not reached, but not what became of it.

**Cause.** A drop that no road reaches has no time, so it is in no sum of times. The text and the guide said that every figure is of all the drops.

**Fix.** If either plan leaves any unreached, a line under the table says which figures leave them out, and that a plan which reaches more may seem worse. The guide says so too.

**Cost.** None.

**Tests.** `RoadsOverFilesTest.aComparisonSaysWhatItsMeansLeaveOut`.
