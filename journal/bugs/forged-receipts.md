# A restore took any receipts, from the ingest token, for ever

> SE2, ST6, KN2

SE2, ST6, KN2.

**How it showed.** With a made-up receipt, a batch was acknowledged and not saved, or a retraction took nothing. Retracting such a batch, or one of a restore that was ended early, stopped the partition for good: its entry threw on every replica, or no merge could subtract its drops.

**Cause.** A restore needed only the ingest token, took receipts after it had ended, and ended on its caller's word. A retraction trusted a restored receipt.

**Fix.**

- Ids of the form `RestoreId` belong to restores, and all their routes need the admin token.
- That id is a hash of the backup's drops and receipts. The leader hashes the receipts that it has, and only then logs `FinishRestore`, which holds only for the version that was checked. The drops are checked by their count.
- Under the `Strict` entries of format level 3, a restore that has ended takes nothing, and no plain close ends one.
- In a partition that was restored, a retraction looks its drops up. A strict one is refused if some are missing. One of an earlier level takes those that are there, and a load's saved rows stop at 0. Only entries that could not be applied, or merged as they stood, get a new meaning from that: 1,500 random logs gave the same states here as on 80a66a99, up to the entry at which 350 of them stopped that version.
- A checkpoint that holds such a retraction is given the same state when it is opened, so a stopped partition comes back with the upgrade.
- `depot ingest` fails if a load lacks rows after its last batch.

**Cost.** Restores need the admin token and format level 3. One that an earlier version opened under another id is ended, unchecked, with the cluster secret. Retractions in a restored partition read the leaves that hold their drops, inside the log.

One case is left, in a partition that already has such a retraction. An earlier version could cancel its missing drops against real ones: in a later erasure that covered exactly as many of each, or in a merge with a later batch at those very places. A replica that replays the log no longer does, and would differ from one whose checkpoint has that result.

**Test.** `RestoresInStoreTest`, `TokensIT`, `BackupRestoreIT.anIngestionFailsIfItsLoadStaysOpenAfterItsLastBatch`. `RandomLogsTest` applies random logs of every kind of entry to two replicas that merge and restart at different times.
