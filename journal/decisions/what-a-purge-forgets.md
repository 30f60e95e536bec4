# A purge forgets polygons, and small batches' hashes by deleting a secret

**Problem (K30).** After an erasure and a purge, three guesses under a batch's id got 409, 200 and 409, and the hash was on every disk and in every backup. The erased polygon, often drawn around one address, stayed there in the clear. A load of over 100 rows at one place showed its hash to any token.
We had argued that no fix exists, since whatever tells a resend from other rows also tests guesses. That is true, and overlooks that the partition may stop telling.

## The hashes

No run knows which batch a drop came from, so after an erasure or an expiry every earlier small batch is suspect. These were weighed on paper:

| Option | Cost |
|---|---|
| Blank the hashes in the runs | A second rewriting of the partition for each purge, pinned runs included, and the backup shares no run. A receipt has no field that says how many places its batch had |
| Blank them in the merge that applies the removal | Replicas merge at different times and must answer alike, so every erasure would end resends at once, purged or not |
| Keep 16 bits of the hash | Still picks one of a thousand addresses |
| **Store them masked by a secret in the manifest, and delete that** | Chosen. No run is rewritten. One SHA-256 for each small batch, and 32 bytes for each removal until its purge |

The leader's `Salt` brings the secret. A removal closes the one in use, so that batches after it, whose senders may still be retrying, are not forgotten. An empty erasure, which reaches every partition, closes none; nor does the retraction of a large batch.
The log entry with the secret is older than the removal, so the purge trims it as it trims the drops.

**What a forgotten id answers.** 200 would keep every sender happy. But to erase a wrong row, purge, and send the corrected one under the old id is a likely mistake, and that drop would be lost in silence. So it is 410, with the old receipt, and our clients pass it on.
For the same reason a file's other shares do not vouch for a forgotten one. A batch of a load that still has its hash gets 200, so a large load with a short last batch can finish.

## The polygons

A retraction must pass over the drops that an erasure took, since a customer may have returned to the very place. We looked for a form that keeps that exact and tells nothing:

| Option | Why not |
|---|---|
| Take whichever of the batch's drops are present | Takes the returned customer's |
| A coarse box for the polygon | A regional load nearly always has a neighbour in it, and is refused all the same |
| The largest cell without a surviving drop | In a town that is the house |
| The survivors in a coarse box | Every later removal would have to edit them |
| Never merge across an erasure | Runs without limit |

So such a retraction is refused. A load is checked whole at its first batch, and `depot retract` asks every partition before it takes from any, at the price of reading the files once more. A retraction that is under way during the purge may stop midway; `depot loads --close` ends it.

A backup in files says, by a removal with no polygon, up to when erasures are forgotten. A first idea was to leave out the earlier batches' times, but the pages are read one by one, and a purge between them would have given times without polygons.

## What stays

- Receipts from before level 7: half of each hash is a term of every later digest.
- Hashes and polygons that a restore from files brought. A receipt there does not say whether it is a batch's or an erasure's.
- The hash of an erasure's polygons, so that its id with other polygons is still refused. It confirms only a guess of every vertex.

**Tests.** `ForgettingTest`; `ErasureHistoryTest.afterPurgesJustTheBatchesFromBeforeAForgottenErasureAreRefused`, against a model; `RemovalsIT.afterAPurgeNoGuessIsConfirmedAndNoFileIsHalfRetracted`; `lab/tests/known_issues/run K30`.
