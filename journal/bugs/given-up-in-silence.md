# A group gave up entries, and nothing said so

> K12

**Who found it.** An independent tester, on real processes.

**How it showed.** One replica was paused while the other two took batches. Those two died and were declared lost. A `complete` plan had 11 of 16 drops, and the status was `healthy`.

**Cause.** The witness knew that the survivor was behind, and lowered its mark without a word to the partitions' records. A start that heard every member did not look at the mark at all, so two faulty disks were as silent.

**Fix.** A survivor records a loss before it lowers the mark, and so does a start before it runs short of the mark. The partition is then `missing` until `accept-loss`.

The record is version 0 with a digest that it cannot have, so nothing descends from it. The digest comes from the mark, which tells two losses apart. It is written by an `AcceptLoss` that has seen no record, and so accepts nothing.
Like any such command it voids every earlier comparison, so a plan that read the records just before is refused. Release 0.2.0 applies it in the same way, and no format changes.

| Option | Why not |
|---|---|
| Wait until a node is declared lost | After two faulty disks every node is up, so the operator would have to stop a sound one |
| A flag in the witness's record | A new format, and a second thing for plans, the status and `accept-loss` to read |
| An ordinary `Advance` | A plan that had been compared before it was still published as complete |

Commits without an omitted member left no mark, so their loss could not be known. They are [now marked too](acknowledged-before-the-mark.md).

**Cost.** The entries may have held no batch, so the alarm can be needless. Sending the batches again does not end it, since nobody knows which they were.

**Tests.** In `WitnessTest`: `aMemberThatNeverStoppedRecordsWhatItGivesUp` and `anEmptyDiskAndAnOldOneGoOnAndRecordTheirLoss`; its other cases check that no loss is recorded.
In `RecordedCutsTest`: `aLossThatOnlyTheWitnessKnowsOfIsMissingUntilItIsAccepted` and `aPlanThatReadTheRecordsJustBeforeSuchALossIsRefused`.
