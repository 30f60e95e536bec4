# A load counts once

> A stated id and a manifest, in place of guessing whether a file was seen

**Problem.** `depot ingest` judged from a sample of hashes whether it had seen a file ([the earlier design](batch-ids.md)), and nothing recorded that a file was
finished. A review showed both false refusals and double counting. New files that began with the same 16 stops were refused. Overlapping exports counted twice in 6 trials of 10. Worst, a load was killed,
the file grew, and the user did as the refusal said: 2.6 of 3.0 million rows were never saved, with exit code 0. After a restore, every resend counted twice.

**Choice.** Identity is stated or hashed, never estimated. A load has an id and a manifest (rows, rows per batch, SHA-256) in its partition's replicated state. It is
opened before any row is sent, and the batch that brings its last rows completes it, so there is no commit to forget. The alternatives below were weighed on paper.

| Question | Rejected | Chosen |
|---|---|---|
| When do its rows count? | At a commit: the store would need a second, hidden set of runs, and an abort | As they are saved. The status and the plans name the open loads |
| How is it divided into batches? | By the reader's 4 MB blocks, as before: the same rows as Parquet, or with one longer note, gave other batches | Batch *n* is rows *n·batchRows* on. Blocks are still parsed in parallel, and handed over in order |
| Which batches are saved? | A bitmap in the manifest, a second record of one fact | A batch's id derives from the load's id and its number, so the receipts say. A resumed load sends its saved batches again |
| How does a plan learn of open loads? | One more query of the final cut: a round trip inside the 5 s | The pin goes through the log, and answers with the loads that are open at that very entry. Complete loads never travel |
| How many rows were new? | Counting replies that are not replays: after a lost reply a sender takes its own batch for an old one | The load counts rows by sender, in replicated state. Two commands at once report shares that add up |
| The default id, with a partition column | A hash for each partition: two nights that bring a small partition the same one row would be one load | One hash of the whole file |

**One exception to "a new id always counts".** A file that grew after an interruption has a new hash, and would repeat the rows that were saved. If no id was given and the partition has
an open load, the command hashes that many of the file's first rows, and refuses on an exact match. That costs a third reading, only then. Complete loads are not compared so: a day
may legitimately begin with the one row of an earlier file. `--load` overrides it.

**Replays.** A node sends a batch again by itself when a leader dies, and the second copy finds a receipt. So each request carries a random number, and replicas remember it for the last 1,024
versions, outside the checkpoint. `Idempotent-Replayed` is set unless the number matches.

**Backups** hold the receipts up to their version, and the manifests. The manifests are read afterwards and may be ahead, so a restore counts each load's saved rows again from the receipts.
Receipts before drops would acknowledge a batch that is not there yet, and drops before receipts would let a resend count twice. So a restore is itself a load, which needs an empty partition and holds
other batches back until both are in. That check is in the state machine, so no `--resume` can double the drops of the backup's own cluster.

**Retracting a load** needs no other manifest. A run does not know which batch a drop came from, so the client must send the rows again. It can cut the same batches from the file in any
format, and each receipt says whether that batch was saved, with the hash of its content. [Removals](removals.md) has the rest.

**Cost.** A manifest is about 130 bytes in each checkpoint, and all stay on the heap. A load takes four reads and one write of the log beside its batches.
Seconds for `depot ingest` into one node of 60 partitions, before (8e57a56) and after. Client and node shared four cores of an overloaded machine, runs alternated, and the builds differ in other ways too:

| Input | Before | After |
|---|---|---|
| 20 million rows in one file | 9.8, 8.6, 8.0, 9.7, 10.2, 9.2 | 8.5, 9.9, 11.2, 10.1, 10.0, 9.8 |
| The same in 60 files | 6.6, 7.0, 7.2 | 6.7, 7.5, 7.6 |
| The same in one file with a partition column | 10.9, 11.2, 11.5 | 6.8, 6.6, 7.0 |
| 600,000 rows in 60 files | 2.0, 1.7, 2.0 | 2.2, 2.5, 1.8 |
| The first three sent again, once each | 5.4, 4.5, 8.7 | 2.3, 2.6, 3.4 |

So plain files take 5 to 10% longer by the medians, which is about the spread between runs. A partition column gains, since its batches are now full, and a complete load is not sent at all.

**A mistake.** The first refusal of a grown file spoke only of its first partition. If that load was complete it advised sending just the later rows, while the file's loads in other partitions
were still open: the old defect again. It now advises finishing first if any of them is.

**The independent check** gained loads that are interrupted, repeated and contradicted under faults, and resends after a restore. One run (seed 1, `--secure`, 3293268, 10 faults, on four starved cores)
found no breach of them: 468 of its 476 plans had open loads, each exactly as the versions imply. It found two other breaches. A node answered 400 to a good batch whose body broke off during a rolling restart;
that is now a 408, which clients retry. And the check's own probe of calls between nodes lacked the header that nodes now need. The run was not repeated after those fixes, and of its forgeries only the seven new ones were finished; all were caught.
