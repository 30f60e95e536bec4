# A batch landed after its retraction

> LD11

**Found by** an independent tester.

**How it showed.** A batch with swapped coordinates waited in a paused node. Its retraction got 404, and a plan lacked it. The node woke, the batch was saved, and the radius went from 372 to 662 km.

**Cause.** A retraction that found no batch left no receipt.

**Fix.** It saves a batch of no drops under that id, and the late one gets 409. If the late one comes first, the retraction is sent again, and takes it. The tombstone takes a batch's own path, so seals and lineages hold for it, and it needs no new entry.
A receipt under the retraction's id would not do: a shard that seals passes on every batch whose own id it lacks. Saving the batch and retracting it in one entry would answer a mistyped id with drops that were never there.

**Cost.** Such a retraction makes a version, and uses up the id in that partition. A retraction with other drops takes one more entry. Backups in files keep no receipt of no drops, so after their restore the id is free.

**Tests.** `ConditionalRemovalsTest.aBatchIsRefusedAfterARetractionThatFoundNothing`, `ConditionalRemovalsTest.aBatchThatOvertakesItsTombstoneIsTakenBack`, `LateRequestsIT.noRequestChangesAnythingWhenItArrivesAgain`.
