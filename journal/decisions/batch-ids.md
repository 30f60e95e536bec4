# A batch counts once, for ever

> Receipts in the same file as the drops

**Problem.** A client that gets no reply sends the batch again: to another node, after an election, next year. It must get the
same answer, or 409 for other drops. Ratis remembers requests for 60 s, in memory. Small batches come at 1.6 million a day.

**Options, weighed on paper.** A map on the heap is unbounded. A Bloom filter for each run is unbounded too, only more slowly.
RocksDB would bring a second log, a second compaction and a second checkpoint to keep in step with ours, for each of 150 replicas
on a node.

**Choice.** A batch's *receipt* (digests of its id and its content, its version, its count) lies in the same file as its drops,
in a table sorted by id, and is merged when they are. So no checkpoint can hold a batch's drops without its receipt. Each row has its own
checksum, because a flipped bit that sent a binary search the wrong way would count a batch twice (`StoreDamageTest` flips every byte).

It costs 48 bytes a batch, which is 1.9 a drop for the usual small ones, and a search of every live run. With 5.1 million batches in one
partition and a heap of 32 MB, a save took 21 µs (`lab/run store --batch 1 --points 400000000`, one thread of an overloaded machine).
The whole path of a small batch takes 1.3 ms of processor on three nodes, so we added no filter.

**Content** is the SHA-256 of the drops in one canonical binary form, in order. CSV, JSON and binary, `1.50` and `15e-1`,
`-0.0` and `0` are all the same; the same rows in another order are not.

**Large batches.** Ratis needs a write buffer as large as the largest entry for each group, so entries stop at 1 MiB, which is 65,536 drops of
two doubles. Users send more than that. A larger batch, up to a million drops, goes as several entries. Each becomes a small sorted file,
and the entry that completes the set merges them into one version. Parts are idempotent and may come in any order, so they
need no protocol beyond the retry that a whole batch has. Past 256 waiting parts the oldest batch is forgotten, alike on every replica.

**A wrong guess.** The node that forwards a batch first passed on any "overloaded" as a 429. But it may already have sent that batch
to a leader that died before it could say whether the batch was committed, and a client may take a 429 to mean *not saved*. Now, after any attempt whose outcome is unknown, it
keeps sending until it knows, or answers 503.

**A paused leader** looks like a slow one. A timeout short enough to detect a paused leader would double the traffic to a slow one. So the
forwarder waits, asks the other replicas every 300 ms whether one of them now leads, and moves only then.

**Ids for files.** `depot ingest` once named a batch by its file's name, its place in the file and its first 16 drops. Tomorrow's `17.csv` is then new, and
today's again is not. We first named it by all its drops, and a file that had been appended to then had its last batch counted again in silence; now that
is a conflict, unless the batch had fewer than 16 rows. Correcting a bad row would shift every later batch, so all files are checked before any is sent.

`--rejects` changed that again. Someone who corrects a rejected row in place shifts every later batch; each then began with other drops, so got a new id
and was counted twice. A partition column also makes batches of one or two drops, which two nights could share. So a batch was then named by the
*file's* first 16 drops and its number in the file, and every shifted batch conflicts (`InputFormatsIT`). An edit that adds a batch at the end can still get that
one saved before the conflicts stop the command. Pipes are copied to disk, so that they too are checked before anything is sent.

That still counted a file again, in silence, if it was renamed or edited in its first rows. We weighed three remedies on paper:

| Option | Why not |
|---|---|
| Refuse a known name with new content | Tomorrow's `17.csv` is the usual case |
| Cut batches where the content says, as backup tools do, and name each by its drops | A day's file is one batch; and around an edit one batch would still count twice |
| A list of files in the catalog | Ingestion must not need the catalog, and the list has no limit |

**Choice.** Ids come from the file's drops alone. Every batch also carries up to twelve *marks*, kept as receipts without drops, so
they cost the store no new structure and 48 bytes each, once a file. One names the exact content, one the drops in any order, and the rest
sample its stretches of 16 places (3 in a tiny file): the first, the last, and the eight of least hash. A file that matches another file's mark, but not the mark of its own exact content, is refused before anything is saved. Short stretches will not do for all: if a quarter of the addresses are visited each day and
files are sorted, we reckon that stretches of four would refuse most files that are in fact new within a year. `IngestIT` ingests 40 such days.
`restore --resume` asks the same question, and goes on only where version 1 carries this backup's mark.

The hashing costs the client: 20 million drops into one node took 17.5 and 19.8 s of its processor, against 14.5 and 15.2 before, and
4.9 and 5.3 s of waiting against 4.6 and 5.1 (two runs each, on 14 cores of an overloaded machine, with other changes between the builds).

**This was withdrawn.** A review showed that the sample both refuses new files and accepts repeated ones. Marks are gone, and a file is now a [load with a manifest](loads.md).
