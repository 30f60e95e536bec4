# A version was used again, and the status was healthy

> KL4

Ids: KL4.

**How it showed.** A declared loss took a batch that a plan had covered. Plans were refused, with no word in the status. The next batch got the same version, plans went on, and the cluster was `healthy`.

**Cause.** The catalog keeps only each partition's highest published version. Nothing compared a digest.

**Fix.** From format level 4, a declaration marks the newest plan over all partitions, and up to seven after it. The status asks each leader for its digests at those plans' versions (`LossCheck`). It names a version that is gone, which a pin
confirms, or that has another digest. Later plans do not hide that. It ends if the same batches are sent again, or the plan is deleted or expires, as for a plan with no copy left.

To refuse plans until then would have added nothing: they are true of the drops that remain. A lost batch that no plan had covered is known only to its sender.

A leader does not wait for a version that it lacks. At 0.2 s for each, fifteen such partitions on one node would have outlasted the call, and none would have been named.

**Since replaced** by [records in the catalog](../decisions/partition-records.md), which need no declared loss, and do refuse plans: one that lacks acknowledged batches is not complete.

**Cost.** The status takes one more commit in the catalog, and after a loss one more call to each leader for each marked plan. After a loss of covered batches the cluster stays `degraded` until an operator acts.

**Tests.** `LostBatchesIT.aPartitionThatLostAPlannedBatchIsMissingUntilThatIsAccepted`, `RemovalsInStoreTest.everyVersionKeepsItsDigestThroughRemovalsMergesAndRestarts`.
