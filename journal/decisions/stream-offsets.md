# A stream's receipts have their offsets

> In the last bits of the receipt's id, so that a shard's log refuses overlaps with no new entry or table

**Problem.** In [a chain](stream-sender.md), a receipt has a count and a hash, and rows are matched with it by position. Testers [lost 1, 30 and 60 rows](../bugs/stream-after-a-purge.md) where others had left the source,
and [counted 400 as 700](../bugs/stream-past-a-lost-batch.md) after a loss. We had rejected offsets in ids because overlaps would count twice. That holds only while nobody refuses them.

**Options.**

| Where the offsets go | |
|---|---|
| Ten bits of the last one in the salt, and a look for the batch before | Built, and never released. It stopped streams that could go on, and left the gap at a lost seal |
| A table of spans in each shard | New state for checkpoints, both kinds of backup, splits and purges |
| A bit for each of the 500 offsets | 63 bytes, in a receipt of 44. Only gaps inside a batch would gain, and a row that appears in one shows by the count |
| **The last 19 bits of the receipt's id** | Chosen. Whatever keeps receipts keeps the offsets. A range's receipts are adjacent, so one seek in each run finds them, where it found one id before |

A batch is refused if its id *collides* with a receipt's: the first 109 bits agree, and the spans overlap or one of the two has none (`OffsetSpan`). That takes the place of "has this id" in the log, in the look-ups of sealed ancestors, and in the check before a lost seal is accepted.
The refusal names the lowest such span in that shard. The sender saves the rows below it, sends just the span's rows so that the partition compares them, and goes on.

We first took every neighbour of an id for a span. But a backup in files keeps the time of each batch under its id plus 1, which reads as a span of one offset more: after such a restore, a sender would have passed over a new row.

The offsets go in the query, which `Depot-Path` did not guard, as a tester pointed out. A damaged digit would have saved rows under other offsets, so that header now has this query too.

**Chains that exist.** Senders of 0.4 may run beside new ones, and a cluster takes no span below format level 8, so a new sender adds to the chain until then.

| To keep a chain and spans from sharing rows | |
|---|---|
| A range that began as a chain stays one | A quiet stream stays exposed for its next 500 offsets, which may be months |
| A receipt that ends the chain, beside the first span's | Backups tell a receipt's kind from sums, and a batch with two would upset those |
| The node reads the range out of an old sender's id | A node whose map still says level 7 would not |
| **Spans go under the chain's first free id** | Chosen. That id has either one batch without offsets or only spans, and the log decides which. The first span starts where the range does, and so says where the chain ended |

A chain is matched by hash, or by count alone where no offset is missing. Otherwise the sender looks for the span that ended it (`onlyIfSaved`), and stops if there is none.
One guess is left: equal hashes across a gap, where a compacted row and its successor are alike in every column. No receipt of 0.4 can tell, and a stop at every gap would stop each topic that has transactions.

**Costs.**
- An id keeps 109 bits of its hash, not 128. Among a billion batches in one shard, two then collide by accident with a chance of 1e-15.
- A sender asks for the format level once, and before each batch while that is below 8.
- Rows that are read again take two requests for each earlier batch, as before. But a sender now resumes at its confirmed offset, and a batch's id no longer takes 8,192 hashes.
- A batch with fewer rows than were saved is not compared, where the sender used to stop.
- A chain with gaps that a purge has forgotten stops its sender, even if no row has left the source. The recorder meets that whenever it both upgrades and purges.
  We first advised going on under a new name, which would count the later ranges twice: they are sent side by side with the one that stops.
- Receipts, entries and backups keep their sizes.
