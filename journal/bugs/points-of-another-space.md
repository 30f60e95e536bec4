# The Java client saved points of another space (TC4)

> TC4

**How it showed.** A tester of the clients saved points of `euclidean:2` in a `geo` cluster. They were acknowledged, x became the latitude, and New York was planned in Antarctica.

**Cause.** The binary form of a batch has only the number of axes.

**Fix.** The client names the space in `Depot-Space`, and a node refuses a new batch of another with 400. A batch that was saved so before keeps its answer, and can be retracted.
The client does not ask for the cluster's space itself: that would be one more request, and its answer would not outlast a new cluster at the same address.

**Cost.** One optional header. It takes a client and a node of this release: the earlier ones neither send nor check it.

**Test.** `DoubtfulBatchesIT.pointsOfAnotherSpaceAreRefusedUnlessTheirBatchIsSaved`.
