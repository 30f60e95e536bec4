# An open load after a restore, and four plans' `leftOut`

> Neither is a bug of depot

## An empty load was open

Seed 5 of [the tester who aimed at shards](../decisions/testing-shards-and-streams.md) ended with an empty load open, where its model had it closed.

A load of expired rows is closed when its first batch is refused. The script opened that load again shortly before the last backup, and kept the opening in its list of changes, but not the refused batch.
After the restore it sent the opening again, and nothing else: the nodes' logs have no closing after it. An opening resumes a closed load, so open is right. No plan lists a load without rows.

`LoadWalksTest.anEmptyLoadOfExpiredRowsIsOpenFromEachOpeningUntilABatchIsRefused` has that sequence.

## Four plans' `leftOut`

[The recorder's](../decisions/recording-with-shards.md) seed 805 doubted them. One was traced to the checker. That record is gone, so the other three cannot be examined.

`leftOut` is not counted. It is the drops of the pinned versions, less those in the question's scope at the same versions. A pin reads its version and its drops under one lock, and a cut is raised by whole entries.
The checker agreed with each shard's drops in scope. An erasure whose drops are all outside a plan's window changes only `leftOut`, and that checker placed it by the drops in scope, so it had nothing to place it by.

The seed was run again on one node with a purge, the date line and 18 faults, by the checker that reads a cut after each removal: all 887 checks of plans' counts held, over 26 plans and 57 shards.
A first try had also put back an old copy of the only disk, which no promise covers.
