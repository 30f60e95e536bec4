# The retention's guard counted only the partitions that answered

> RV1

**Found** by an independent reviewer of the code. With 50,400 of 50,405 drops beyond the period, none may expire. While the partition with 50,000 of them was down, the other 400 expired for good.

**Cause.** `DropRetention` took whatever a pin and a query returned, and confirmed the partitions only after expiring. The purge of plans had a check of its own, which knew nothing of a restore under way.

**Fix.** Both get their cut from `CompleteCuts`. It confirms the partitions with the catalog, pins all of them, and sees that none is being restored, or else throws. A query on that cut answers for every partition or throws.
A look that failed is repeated 20 s later. The map's density and the planners' caches still take a partial pin: the first lists what is missing, and the others can be computed again.

**Cost.** Nothing expires while any partition is unavailable. A purge that has plans to examine now waits until a restore has ended. Each cut costs two more commits of the catalog, and a call to each leader.

**What failed.** At first a partition that had lost changes gave no cut either. `LostBatchesIT` showed that a purge would then wait for the operator to accept the loss.

**Test.** `RetentionOnAPartTest`.
