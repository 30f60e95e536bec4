# A stream that was read again after a loss counted rows twice

> A sender now stops at a gap. One gap, across a lost seal, needs other ids

Both cases need a loss [beyond the fault model](../../docs/guarantees.md#outside-the-model). A range's [chain](../decisions/stream-sender.md) then has a later batch without an earlier one. A new sender finds the earlier id free, and saves all the range's rows under it.

## A sender that runs on

**How it showed.** We knew only of the gap at a split. But any partition had one if its sender outlived the loss: batch 0 was lost with a disk that was put back, and the sender saved batch 1. Read again, two rows gave three drops.

**Fix.** Each batch after a range's first names the one that it `follows`, and gets 409 if the partition lacks that. The node asks the replicas on its path, whose answer to a lookup now says whether they have the receipt.
Only if none has does it ask through the log, before it refuses. A range that goes in one batch costs nothing more, and the others up to three small calls.

| Rejected | Why |
|---|---|
| The sender sends its earlier batches again, to heal the gap | If another sender has cut the range anew meanwhile, that itself counts rows twice |
| The sender checks first | Its batch is retried throughout the outage in which the loss happens |
| A dry run of a retraction as the check | It commits a pin for each batch |
| A check in the log | The entry has no room for a second id. So a batch that is between its check and its commit can still pass, if the whole loss and restart fit into that one request |

**Tests.** `StreamsIT.aSenderStopsAtALostBatchSoThatEachRowCountsOnceWhenItIsReadAgain`; Python's `test_a_batch_names_the_one_that_it_follows`.

## A chain across a lost seal

This one stays, and the guide says so. A shard goes back to before its seal, while its children keep their batches. Each range that was open at the split has lost its head and kept its tail, of up to 499 rows.
A new range looks the same as that one, unless all its 499 later ids are tried.

| Option | Why not |
|---|---|
| Try them before each new range | An id takes 8,192 hashes on average, so a range takes four million |
| Only after such a loss | Nothing records how far a stream had come, so that would be for ever |
| Refuse streams in that partition from then on | None of the lost rows could be sent again, to keep a few hundred from counting twice |
| One row to a batch, which never overlaps the tail | 500 requests for each range, again for ever |
| **Give a range's receipts adjacent hashes,** so that a shard sees its whole chain | The right design, and it would close the window above too. It changes what an id means in every log and backup, and was not built |
