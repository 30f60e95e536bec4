# A new batch with the rows of a lost one ended the alarm

> WC1, WF5

**Found by.** An independent tester of the core.

**How it showed.** Plans were refused for a lost batch. The next day's batch had the same rows under its own id, and a complete plan then had 110 of 120 drops, though no loss had been accepted.

**Cause.** A version's digest covers the batches' rows, and not their ids. A loss was only ever the result of the latest comparison.

**Fix.** The first plan, status or periodic record that sees a loss adds a mark from which nothing descends, and which only `accept-loss` removes. It is added as an advance, so one that comes after the acceptance has no effect.
A tester of the fix found that one which came just before it outlasted it (WF5). The acceptance now looks again, and removes such a copy.

**It stayed open if that batch came before anything had looked,** which takes under a minute. We thought that the ids would have to be in the digest, and so that the formats of the log, the runs and both kinds of backup must change. [Salted receipts](../decisions/salted-receipts.md) closed it with one new log entry.

**Cost.** A loss must be accepted even if all of it has been sent again, in order.

**Tests.** `RecordedCutsTest.aLossThatWasSeenOutlastsANewBatchWithTheSameRows`, `soDoesOneThatNothingHadSeenYet` and `aLossThatIsNotedAgainAsItIsAcceptedEnds`.
