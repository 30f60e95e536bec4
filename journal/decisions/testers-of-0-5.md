# What independent testers found in the work towards 0.5.0

> Four testers, seventeen finds, and what the fixes were and were not put through

**Problem.** The work since 0.4.0 had been read by nobody else, and each fix can bring a bug of its own. Three testers had its newest code, the promises and the known bugs, and a fourth the fixes of streams, removals and backups.
All ran unchanged nodes as processes, on one machine whose load was 100 to 350. So their fault runs were thin, and nothing was timed. No other machines were used.

## Finds

The ids are these testers' own. Entries of earlier releases use some of them for other bugs.

| Id | What happened | Now |
|---|---|---|
| TO1, TO2 | The unreleased label of a stream's last offset stopped old streams, and forked replicas in mid-upgrade | Deleted, for [spans](stream-offsets.md) |
| TO3, TO4 | An unreleased field of plans stopped the catalog in mid-upgrade | [Withdrawn](withdrawn-features.md) with its feature |
| TO5 | The backup command of 0.4.0 was refused | [Mended](../bugs/old-backup-of-a-split-partition.md) |
| TC1 | A saved batch was told that nothing was saved | [Mended](../bugs/saved-batch-that-only-new-rules-read.md) |
| TL1 | After a loss, a live sender and a replay counted rows twice | Mended by spans |
| TL2 | A first load that some partitions lacked was called saved | [Refused with its cause](../bugs/unnamed-load-after-a-restore.md) |
| TL3 | An erasure that was sent again took later drops | [Mended where the catalog lists it](erasures-after-a-lost-seal.md) |
| TL4, TL5 | A load that lacked rows and its hash could not be finished | [Mended; with saved rows it needs the sender's word](resuming-without-a-hash.md) |
| TF1 | A backup with spans was restored below level 8 | [Mended for this release's command](../bugs/backup-restored-below-its-level.md) |
| TF3 | A stream's saved batch was called absent | [Refused with its cause](../bugs/stream-batch-called-absent.md) |
| TF5 | A damaged offset lost 20 confirmed rows | Mended: `Depot-Path` covers the offsets |
| TF2 | A stream that is read again in other portions blocks a purge | Open. Covered offsets alone do not show that no row is lacking, since a compacted source covers them with fewer, and a mistake deletes an only copy |
| TF4 | No backup keeps a tombstone | Open. It needs a count and a content that backups know |
| TF6 | The command of 0.4.0 cannot finish an expiry that met its limit | Open, with an upgrade step |

**The wrong guess behind TO1 to TO4:** that level 7 was still unreleased, so that new formats could be added to it.

## Fault runs

| Run | Result |
|---|---|
| The recorder, three seeds, with purges, zones and TLS: 13,677 requests, 202 plans, 19 faults | No loss or wrong answer |
| 34 nodes with relays, under kills and pauses: 532 batches, 44 plans | Right |
| A flood under faults | None of 2,419 batches that got 429 was saved, and all 6,761 acknowledged ones were |
| Shards put back on all three disks, four times | Each loss was reported, and the drops were exact after its acceptance |
| A model of streams, loads and removals through ten restores and nine accepted losses, mostly on one node | Held, but for TL1 to TL5 |
| 36 consumers on five nodes with 26 shards, under seven rounds of faults | Held |
| Recorded upgrades from 0.4.0, rolling with a rollback and after a power cut: 19,000 requests | Held, with TO1 to TO4 avoided |
| 15 foundings, 4 removals and 7 declared losses of nodes, under faults | Held |
| After the fixes: a rolling upgrade with a rollback and the tools of 0.4.0; 84,000 rows of streams through splits, a purge and a restore | Held, once each |
| `lab/upgrade-from` 0.4.0, three times | No violation before the fixes of streams, removals and backups. After them, twice only a late recovery, once at a load of 180; starvation is likely, and not shown |
| `FaultsIT`'s splits and removals, with five nodes on four shared cores | Each recovered late once, at a load of up to 260; not traced. The removals held when they ran alone |
| The recorder with senders of 0.4.0 and purges | Fails: a sender now stops with 409 where 0.4.0 guessed. Its other breaches look like the result of that, and were not traced one by one |

## The first whole check

It ran beside other work, and was stopped in its last phase. Seven jobs failed.

| Job | Cause |
|---|---|
| The static checks, `LayersTest` | A new test read a field too early, and a new class did input in the index's package |
| `LateRequestsIT`, `PythonPackageIT` | Two tests of the removals' conditions were unfinished |
| `ProgramVariantTest` | A planted bug named a call that the spans had replaced. It now names the new one |
| `RandomLogsTest` | A real bug of the spans: a batch under a restored record's id got a second receipt, and replicas differed |
| `MapStateIT` | [A real race in the page](../bugs/map-overwrote-a-new-address.md) |

## Left alone

- No tester has tried to break the fixes of files, of `--command`, or of loads and erasures after a loss. The fourth tester ran no faults under load, no S3 and no Java sender.
- No fix was timed. Each entry says what its fix is expected to cost. The largest are a backup that reads the whole store, and a split partition's opening of a load, which reads its shards' shares.
- Of the tests over processes that only changed to [ask again](steady-tests.md), most did not get twenty runs on busy cores. `StoredSamplesIT` got seven, and `LateRequestsIT` four.
- `lab/record/checking/changes.py` and the ledger's judge do not yet expect the new refusals of removals.
