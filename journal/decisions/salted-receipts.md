# A version's digest is a sum of random numbers

**Problem.** A digest summed the first half of each change's hash. Independent testers showed two faults. The same drop moved the digest by the same number in any cluster, so whoever read two plans could test guesses at a small batch (LO2); the same held for an erasure's polygons. And a new batch with a lost batch's rows, at its version, hid the loss (WC1).

**Options for a change's share of the digest.**

| Share | Verdict |
|---|---|
| A hash of the id and the rows | Ids are easy to guess, so the rows still are |
| A hash of the id alone | Other rows under a lost id would hide the loss |
| A keyed hash | Every replica and backup needs the key, and a lost history may take it along |
| The random number that a batch's request already carries | No new bytes in the log. But an erasure has none, and an old entry must not be read so |
| **A random salt that the leader adds to the entry** | Chosen: 9 bytes (25 with the secret for [masks](what-a-purge-forgets.md)) and one copy of the entry, in one place for batches, retractions, erasures and restored receipts |

**Design.** From level 7 the leader wraps those entries in `Salted`. The receipt keeps the salt where the first half of the hash was, so no run, manifest or backup changes its layout, and old receipts keep their shares.
Content is compared by the second half (`BatchKey.matches`). That is 64 bits for one id: other rows under a used id pass once in 2^64.

- **The log keeps the true hash,** and the store puts the salt in last. So the second half is the same at every level and in every history, and a backup's changes are still recognised once they have been sent again.
- **A wrong first idea** was to salt batches only, since a retraction's receipt is derived from its batch's. But a reader of plans knows the batch's salt, and could then test guesses against the retraction's share. A retraction now has its own salt, and its hash comes from the rows that it carries.
- **A salted removal needs no second receipt** for its place in the order: no two histories have its salt.
- Expiries and skipped versions have no rows, and keep their hashes.

**Cost.** Batches that are sent again never reach the lost digest, so every loss must be accepted. That was already so once anything had seen it. Versions from before level 7 keep their digests, on which plans and backups depend.

**Tests.** `SaltedReceiptsTest`; `RecordedCutsTest.soDoesOneThatNothingHadSeenYet`; `AnyPartitionLogTest` draws salted entries among the others.
