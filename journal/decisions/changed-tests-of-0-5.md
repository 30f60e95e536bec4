# The changed tests of 0.5.0, read by someone who wrote none

> An independent reader's verdict on each changed test; three that asked again beside a fault now ask once

**Problem.** A fault test may be replaced only by one as strict. Release 0.5.0 changed about 140 files of tests, helpers and checks, many of them so that [no test fails by chance](steady-tests.md).
An independent reader read the differences from a561ef79, the new tests, and the adapted reproductions of earlier testers. No file of tests was deleted, no test is disabled, and no seed changed.

## Asking again, and waiting longer

`Starvation` allows a repeat during much of a whole check, so the reader took each use of `ask` for one that always repeats.

| Test | Change | Verdict |
|---|---|---|
| `LostBatchesIT` | Repeated a plan just after a replica was killed | **Looser, and mended.** That plan must come at the first try |
| `PlansIT` | Repeated the request for the latest plan while nodes were dead | **Looser, and mended.** Every living node must serve it |
| `RequestsIT`, the nightly plan among twenty what-ifs | Repeated a 429 or 503 | **Looser, and mended.** That refusal is the fault that it looks for, and its own what-ifs cause the pressure that excused it |
| The other uses of `ask`, in about twenty classes | Up to four repeats of a refusal | Looser, by design. They have no fault under way, and the answer is checked as before. A whole check no longer shows a fault that refuses only their first tries |
| `StoredSamplesIT` | Its plan has 60 s and a factor, in place of 1 s | Looser in time: a plan just after an upgrade may take 70 s, not 11. The checks of its drops are the same, and level 7 is added |
| `Waits` | 50 s for a wait that names no limit | Looser for slowness alone. No such wait was found to stand for a promised limit. Where a lease or an expiry would bring the same state, the test's clock stands still or the wait keeps its 10 s |
| `ReplicaCopiesIT`, `TestCluster.leader`, `LogReportTest`, `LongLinkTest` | Wait for a state that they read once | As strict: the same values, and none is promised at once |
| `RoadsIT`, `RemovalsIT`, `WalksIT`, `ShardedBackupsIT`, `ReplicationTest`, `TestGroup.waitForSlowWrites` | The set-up waits for the state that it assumed | As strict. `RoadsIT` still asks each plan once. The splits must still begin by themselves |
| `StatusCollectorTest` | A helper has a minute before another is asked | As strict for dead nodes, which refuse at once. It no longer runs with the product's own patience |
| `tools/whole-check` | Shares of cores; six classes are pinned; failures come last | As strict. Each of the 579 classes is in exactly one job. The traffic of `FaultsIT` and `ProceduresIT` is the same on 16 cores as on 32, and the cells of `DiskFaultsIT` are fixed |

## Other changes

| Test | Change | Verdict |
|---|---|---|
| `StreamSenderTest`, `test_stream.py` | Any offset may begin a stream; resume offsets are exact; fewer rows are no error | For the new promise, and stricter: rows are compared, not counted. Batches without offsets keep the old refusals |
| `BackupReadsTest` | Each backup reads every shared file | Stricter |
| `StoredPartitionTest` | No bound on the bytes sent after a merge; sound files before a deleted one are shared | Looser, as [the design](sharing-by-bytes.md) is. It now compares the stored bytes |
| `GuardedRemovalsIT` | Two small erasures give a limit | As strict for each partition; the total has a test of its own |
| `DisclosuresIT` | Four cursors must give the same list | As strict, for the new order of aliases; two more requests are checked |
| `LateRequestsIT`, `FakeShards` | A batch is refused after its retraction's 404; retractions and erasures follow true revisions | Stricter |
| `AggregationTreeTest` | A pin crosses to each top relay of a zone, not once | Looser, as [the design](fixed-relays.md) is. The number is exact, and still none for a query |
| `SizeSurveyTest`, `HelpingPlannersTest`, `MapWhatIfIT` | A first survey is incomplete; two helpers swap their work; a label | As exact, for the new behaviour |
| `DiscsInSeveralPassesTest`, `SolidDiscPlansTest` | Less memory | As strict: they still need several passes |
| `QuestionInputsTest` | Other bad rows, since hemispheres are now read | As strict |
| The lab's `named_loads.py` and `restores.py` | Wait for a level above 6, not for 7 | As strict; they were not run |
| `CountsOnceIT`, `MonitoringIT`, `OutermostDropsTest`, `LayersTest`, `AotCacheIT`, `SeedsTest`, `BackupRestoreIT`, the tables of files and dates, the samples of formats | More shards, cases or assertions | Stricter. No released sample was edited |
| The tests of audits, `LocalPartitions`, `StoredShardsTest`, `BackupScheduleTest`, `RandomPartitionCommands`, `FakeNetwork`, `TcpRelay`, `LineListMachine`, `Extract`, `Shell`, `FailureLogs` | Signatures, hooks that do nothing by default, sessions of their own, dumps of threads | The same |
| The fleet's `share` | All plans share each pass over the drops | The same drops reach the same verifiers |

## Adapted reproductions

These were read, and not run.

| Bug | Change | Verdict |
|---|---|---|
| CN11 | The second sender begins at 0, not at `resume_offset` | As strict: that was its value before |
| RM9 | The second erasure gets the id that the first printed | **Looser, as the promise now is.** The guide of 0.4.0 said that an interrupted command runs again with the same figure. Without `--id` it is still refused |
| TL5 | A refused `ingest` is repeated with `--same-rows` | **Looser:** the same command alone still does not resume the load. Stricter in that another file must save nothing |

## New tests

Each asserts something, and none was found that must fail by chance. `StreamSenderTest`, `ProgramOutputTest` and `BootstrapTest` depend most on the order of threads, and passed repeatedly on four crowded cores.
`StalledGroupsTest` expects AP1 to fail, which needs an election to succeed within its limit; it passed there once, as did `ColdSearchTest`. The new tests in a browser were only read.
