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

## A second reading, of the changes after d635182f3

Every change to an existing test, model or checker from d635182f3 to 17eaf5a27, read by someone who wrote none of them. Nothing was run. The stream senders' tests are left out, since their change is being reverted. Numbers are those of the list of promises. No existing fault test has a new seed.

### Looser or doubtful

| Test | What changed | Verdict |
|---|---|---|
| `lab/record`: `check_refusals` | An erasure's or expiry's refusal that says "arrived" passes if any batch of its partition overlapped it | **Looser.** Under load that is nearly always so. It also skips the rule that an acknowledged id is never refused (13). Keep that rule, and require a batch with rows in the area or month |
| `lab/record`: `check_order` | Each retraction that got 404 allows one more version of no change, in every shard | **Looser.** A tombstone is one version in one shard. Share the allowance among the partition's shards |
| `lab/record`: `settle` | Any 409 that names `--repeats` is sent again with `repeats` | **Doubtful.** No check judges an opening's refusal, so a false one is hidden. Require an earlier load with that hash, or drops on those days |
| Ledger's judge: `unconfirmed_count` | A small erasure's 409 is excused if its text claims over 1,000 drops in all partitions | **Looser.** The behaviour is intended and documented, but the total is taken on the node's word. Bound it by the ledger's rows in that area. Neither this judge nor the recorder was run after the change |
| Model: `QuorumGate.mayMissOne` | The assumption "at most one old disk" replaced "not the search with two faulty disks" | Stricter for that search, but **slightly looser** for the others: a node declared lost counts as an old disk, so beside two of them no start misses a member any more. Apply the assumption only if `allowsTwoFaultyDisks()` |
| Model: `Outages.recover` | Two passes of starts in each round, for every outage | **Slightly looser:** eight passes for four. Make the second only while an emptied disk waits |
| Model: `Outages.checkProgress`, `QuorumModelTest`'s table | An emptied disk is tried beside running peers, and no longer in a power cut; the table expects it to wait there | Follows the new rule (below), but **looser**: the model never checks that this wait ends. Keep the power cut, start the absent member, and require a commit |
| `TangentPlaneTest.itsErrorHoldsForBoxesOfAnySize` | Checks the decisions against three sites, not each place's error; 128 places for 500 | **Looser.** The margin covers two chords' errors, so a bound that is too small by half can pass. Use four leaves, and check one chord against half of the margin. The test of exact audits is unchanged |
| lab `LD13` | The retraction has an interrupted load of its own, and no longer follows the resumed `ingest` | **Looser.** The old sequence would still fail: a complete load whose command reorders its rows cannot be retracted. The guide requires the same order, but no case shows it. Keep that sequence as an expected failure |
| lab `KL1a` | Mended: waits for a minute, starts the third replica, saves "fourth", and expects 30 drops | Stricter, with **one gap**: a late copy of the unanswered "third" could stand in for a lost "second". Send "third" again in place of "fourth" |
| lab `K21`, `K21b` | The old set-up is `K21b`, mended; `K21` stays open on three machines | As strict, but **doubtful as mended**: by its author, `K21b` failed one of two runs after the last fix, on a loaded machine, with a vaguer refusal. Mend that race, or list it as open |
| lab `VB1b`, `VB1c` | `VB1b` is mended; `VB1c` is new | Stricter, but **`VB1c` is marked mended and, by its author, never ran to its end.** Run it |
| `AggregationTreeTest.noWorkIsRepeatedWhileAllChildrenAreSlowAlike` | The fake clock stands until all 31 first calls are sent | **Doubtful:** a change of timing that no author's list or journal entry has, made just after a change to hedging. The race in the test is plausible and the assertion is the same, but calls that begin at different times no longer occur. Record the failure: fewer than 31 calls is the test's race, more is a needless hedge |

### Follows an intended change

| Test | What changed | Verdict |
|---|---|---|
| `WitnessTest`, `ThreeDisksTest` (power cuts) | Three cases with an emptied disk are gone; new tests require the wait, and no loss once the third returns or is declared lost | Safety is stricter. **Weakens 70, 72, 910, and "one faulty disk needs no operator":** after a power cut, an emptied disk waits for every member. Documented in the guarantees, the failures page and the changelog, and kept under step 4 |
| `RepairIT.aCatalogShrinksToFour...` | The emptied member must say why it waits; `admin lost` comes first, and is repeated until it exits with 0 | The same weakening. Giving the command again is documented. The loop accepts any failure, though: it should accept only "could not be recorded" |
| `RestartGateTest`, `ReturningHolderTest`, `counterexamples.txt`, `Weakening` | A sound or old disk where an emptied one now waits; a new test and a new weakening for the emptied one | The same rule; as strict. The case of a shrinking list now has that list on its own disk too, and so no longer shows that it is learnt from peers |
| `VersionsAtStartTest` | Rewritten: plans wait for the store, where two tests had them go on | Stricter on wrong answers. **Weakens 71 and 910** while the store is away after a power cut. Documented |
| `TakeoverTest` | The busy heartbeat's period is 133 ms, not 100 | As exact as before. Only the journal has it; 33 ms more against the second of 321 |
| `IngestIT`, `NamedLoadsIT`, `DatesIT`, `RemovalsIT`, the independent check's C4, lab `LD9`, `LD10`, `CN10` | Expect the refusal of repeated rows or days, and the old counts with `--repeats` | Stricter. Replaces 834 and narrows 832. Documented. `LD10b` keeps what is open |
| lab `RM3a`, `RM3b` | Mended; `RM3c` keeps what is open | As strict. In `RM3b` a purged load with no rows takes any hash (200), which narrows 9. The journal says so, but the guide to removals says 410 |

### As strict, or stricter

| Test | What changed | Verdict |
|---|---|---|
| `StalledGroupsTest` (AP1) | Its expected failure is deleted; `ApplyBacklogTest` requires the right behaviour | Stricter: three offers in place of 90 s of them, but also a dead leader, and progress afterwards |
| `ForgetfulDisksTest`, `TwoFaultyDisksTest`, `TwoProcessesTest`, `IdentityPollTest`, `ForgottenNewcomerTest`, lab `KL1`, `KL1b` | Asserted the loss; now expected failures with that exact symptom | As strict. One wait for the bug to show went from 90 to 120 s, like its sibling's |
| lab `RC3`, `TF2`, `OT5`, `CS5`, `LD8b`, `LD11b` | From open to mended, on the same workload | Stricter |
| `lab/record`: "retracted before it arrived" | Passes only if the batch is unsaved and its retraction was sent | Follows documented behaviour; tight |
| `GuardedRemovalsIT`, `BackupCommandTest`, `ProgramOutputTest`, `WholeLoadsIT` (12 partitions for 8), `QueryTargets`, `formats.txt` | More assertions, cases, seeds or formats | Stricter |
| `RetentionOnAPartTest`, `CutOffPlannerTest`, `ConditionalRemovalsTest`, `RecordedCutsTest`, `ShardedCutsTest`, `SummaryForecastTest`, `FakeShards`, `TestClusterMaps` | Fakes and fixtures widened or moved, for new tests | As strict: the old assertions stand |
| `ClusterIdentityTest`, `RedirectTest`, `ChangedShardsTest`, `SolidDiscPlansTest`, `ShardedBackupsIT`, `HelpedSearchTest`, `HelpingPlannersTest`, `PartitionFencesTest`, `UpgradeWhileFormingTest` | New signatures | As strict |
| All others, in Java and Python | Only new tests | Stricter |

### What was done about it

The tables above give the tests as they were read. Someone who wrote none of those changes then tightened these:

| Test | Now |
|---|---|
| `QuorumGate.mayMissOne` | Assumes at most one old disk only in the search with two faulty disks |
| `Outages`, `QuorumModelTest`'s table | An emptied disk meets the power cut again, and the group must commit once the absent member starts. The restart beside a death follows. The second pass of starts is made only while an emptied disk waits |
| `TangentPlaneTest` | Four leaves, half of the margin, and single sites all over the globe too. It fails if the error bound is halved |
| `RestartGateTest` | An emptied disk learns of the shrinking list from its running peers alone |
| The ledger's judge | A stated total may not exceed the rows that had been sent to that area, less those that were surely removed |
| `check_refusals` | "Arrived" needs an id that was not yet acknowledged, and an overlapping batch with rows in the area or before the month |
| `check_order` | A partition's shards share its tombstones |
| `settle` | It still sends `repeats`, but `check_refusals` requires an earlier load with that hash, or an earlier batch of no period with rows on those days |
| lab `LD13` | The old sequence is `LD13b`, an expected failure and a known issue |
| lab `KL1a` | Sends "third" again, in place of "fourth" |
| lab `RM3b` | Expects the same. The guide was wrong: a load with no rows gets no 410. Its set-up had stopped working, since a second load with the same hash is now refused, so it closes the empty load before it saves the other |

`AggregationTreeTest` had failed with no call sent at all, since its clock outran the calls' threads. It now waits for them, and still asserts exactly 31.

These remain looser or doubtful:

- `RepairIT` repeats `admin lost` after any failure, and not only after "could not be recorded".
- `K21b` and `VB1c` were not run again as part of this work.
- `AggregationTreeTest` has no calls that begin at different times.
- The promises that the second table calls weakened or narrowed stay so.
