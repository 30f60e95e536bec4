# A retraction that found no batch put an expiry into one leaf of a stored backup

> no id

**Found by** an independent tester.

**How it showed.** An expiry took drops of one leaf, and a retraction got 404 in another. After an older backup was restored, batches of that month were saved or refused by their ids.

**Cause.** A stored shard that lacks a [tombstone](tombstone-in-no-backup.md) gained the receipts of all removals that took nothing there, the expiry's too. Unlike an erasure, a tombstone reaches only one leaf.

**Fix.** A stored partition gains an expiry only if all its shards gain receipts. To replace it instead would take the expired drops from that backup.

**Cost.** None. Such a retraction still replaces the partition in the newest backup, and in any other if the expiry took drops of its own leaf.

**Tests.** `StoredShardsTest.aTombstoneInOneLeafBringsNoExpiryWithIt`, `StoredShardsTest.norDoesItTakeOneThatCameWithAnErasure`.
