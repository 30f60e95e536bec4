# A stream's rows count once, with no new state in the partitions

> Fixed ranges of offsets, each a chain of batches whose sizes a later sender learns from refusals

Format level 8 replaced these chains: see [offsets in receipts](stream-offsets.md).

**Problem.** A batch counts once under its id. But a consumer that crashes polls its rows again in other portions, so ids made of "first and last offset" count the overlap twice.

**Options.**
- *A high-water offset for each stream in the partition,* as Kafka has. Batches of one partition go to different shards by their ids, so no shard could keep it. It would also be new state for backups, splits and purges.
- *Whole fixed ranges only.* The simplest. But the last rows of a quiet stream wait for ever, and a nightly plan misses them. A range of one row costs a request and a receipt for each.
- *Ids by first offset.* Safe only if the caller resumes exactly where a batch ended, and batches go one at a time. A wrong offset counts rows twice, silently.
- *Chains within fixed ranges,* which we chose. Ranges of 500 offsets go side by side. Within one, batch i is sent only once batch i − 1 is saved, and its id holds i.
  A later sender's batch i is refused with the number of rows that the id has. It sends just those, so that the partition compares the hashes, and goes on.
  Whoever saves batch i first decides its size, so two senders at once are safe too. The nodes add `drops` to the 409, which the receipt held already.

**Costs.** A sender that resumes reads up to 499 rows again, and makes up to two requests for each earlier batch of that range, while later ranges go on.
The size of a range is no setting: a change between two runs would give the same rows other ids.

**Where it met shards.** The first design had a hole, found by listing what it meets. A backup pins each shard at its own moment, so it could hold batch 1 of a chain without batch 0.
After a restore, a new batch 0 could then take in the rows of batch 1. So an id ends in the least number that gives its hash the same first 13 bits as that of the chain's first batch.
The chain then follows one path down the tree, and a cut holds a prefix of it. That takes 8,192 hashes on average, and only for a range's later batches.
No test restores a backup in the middle of a stream; one checks the path. A loss beyond the fault model can still [leave a gap in a chain](../bugs/stream-past-a-lost-batch.md).

**Where it met purges.** A purge may forget a small batch's hash, and the 410 then gives only its size. The sender took that many rows as saved, which [lost rows](../bugs/stream-after-a-purge.md).

**Tests.** `StreamsIT` abandons 19 senders in mid-flight on real nodes, kills a node, lets the partition split, reads everything again, and compares the export row by row.
