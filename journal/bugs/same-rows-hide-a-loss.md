# A new batch with a lost batch's rows ends the alarm of its loss

> WC1

**Found by.** An independent tester of the core.

**How it showed.** All three data disks were put back, after a plan had covered Monday's batch. Plans were refused, rightly. Tuesday's batch had the very same rows, undated, under its own id. The partition was then `healthy`, and a complete plan had 110 of 120 acknowledged drops. With other rows it stayed `missing`.

**Cause.** A version's digest is a sum over its batches' contents, without their ids. The catalog's mark has only the version and that digest, so Tuesday's batch passes for Monday's, sent again.

**Fix.** **None yet.** Two were worked out, and neither was built.

- *Keep a loss that has once been seen until `accept-loss`.* That breaks the documented remedy, by which sending the lost batches again ends a loss. It also misses a batch that arrives before anybody has compared.
- *Put the id into the digest.* This is the right fix, since nothing that survives such a loss has the lost id. The digests of stored versions, plans and backups must stay as they are, so each receipt would have to say which kind it is. That changes the formats of the log, the runs, the checkpoints and both kinds of backup, and needs a format level of its own.

**Cost.** None.

**Tests.** `ResentChangesTest.theSameRowsUnderAnotherIdAreAnotherHistory`, which is expected to fail.
