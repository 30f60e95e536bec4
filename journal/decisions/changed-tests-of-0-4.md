# The changed tests of 0.4.0, read by someone who wrote none

> An independent reader's verdict on each changed test, and which fixes were taken out to see a test fail

**Problem.** A fault test may be replaced only by one as strict. Release 0.4.0 changed or deleted over a hundred test files, and several authors had not seen their new tests fail.
An independent reader read the differences from 452109c1, and the adapted reproductions of earlier testers.

## Verdicts

| Test | Change | Verdict |
|---|---|---|
| `RepairIT` | Wants 503 from two replicas with no catalog, not 200; then that the batch counts once | As strict, for the new promise. Writes are less available by design |
| `WitnessTest` | A real outage in place of a witness that is put back; omissions are planted | Stricter: TF3 was an expected failure |
| `WitnessStormsTest`, `CheckedTraffic` | Wait for five marks, not for an omission | Seeds, limits and checks are the same. No storm has an omission any more: only `WitnessTest` and the model meet one of 0.3.0 |
| `KnownStallsTest` | Deleted | It wanted what is now forbidden; `WitnessTest` asserts the wait |
| `PlanCheck`, `SavedBatches` | Unanswered batches may fill a plan's gaps | **Looser, and mended.** A filling could lie below a version acknowledged before the batch was sent, and removals above it were not counted |
| `TestCluster`, `NodeWithTokens`, `RecordingClient`, the ledger, the reproductions | Follow a 428 | **Looser, and mended.** `ApiIT` passed when a load's first opening needed a revision. `LateRequestsIT` and the ledger now notice |
| `LateRequestsIT` | Replays each copy without its revision too | Stricter |
| `RecordedCutsTest` | WC1 and K17 assert the right result; resent batches need `accept-loss` | As strict. A resend no longer mends a loss by itself, which is the price of salts |
| `BackupModelTest` | An expiry need not reach backups | Looser, as the promise is. Later erasures must still find expired drops; `ExpiredDropsInBackupsTest` has the rest |
| `ResentChangesTest` | No longer expects a backup's job to fail; VO8 is deleted | With its feature. `GuardedRemovalsIT` asserts the failure of the repeat |
| `RemovalsIT`, `ClusterBackupsIT`, reproduction K3 | A repeated erasure exits with 1 | As strict: it must still take nothing |
| `BackupRestoreIT`, `RestoresInStoreTest`, `RestoreCommandTest`, `TokensIT`, `ApiIT` | The routes of images | As strict, or deleted with `keep` and the old protocol |
| KN2 and ST7 in `RestoresInStoreTest`; the lab's OR2 | No longer expected failures | **Relabelled, not fixed.** KN2 lost its assertion on the later drop. Both concern levels 1 and 2; OR2 has the output that it had |
| The ledger's `forge_receipt` | Sends one file of an image | Looser: that is no sound image, so it would be refused even if a finished restore took images. Left |
| `CountsOnceIT`, `EarlierLoadsIT`, `KnownIssuesIT`, `LoadSampleCheckTest`, `MisreadFilesTest`, Python's readings | Fingerprints and old parsers | Deleted with their feature. A file that now reads otherwise needs the old command to be retracted |
| `IngestIT`, `DatesIT`, `WeightsIT`, `InputFormatsIT`, `DisclosuresIT`, `ingester.py`, `test_cluster.py`, the reproductions of clients | Later loads have names | As strict |
| `DateEvidenceTest`, `PlanRowsTest` | Guessing at dates is gone | Stricter: every such file is refused |
| `EveryFieldForgedTest` | Exempts `weighted` and `cluster` | Drops cannot refute either; `ForgedWeightsTest` forges `weighted: false` |
| `SiteIdsTest`, `PlanSeriesTest` | Ids of sites must be new, not higher | As strict, for the new promise |
| `FailingDropsTest` | A partition that never pins is `missing` | The opposite expectation, as exact; the promise changed |
| `CapacityBruteForceTest`, `CapacityTest`, `capacity.py`, `ForgedWeightsTest`, `PlanInspectorTest`, `SurroundingsIT` | New rules | Stricter |
| `ShorterTripsTest`; tests of levels below 6 | Another baseline; deleted | As strict; with their feature |
| The lab's K6, K17, K30, JB3, WF4, LE8b, VG7b, WO7c, TF3; set-ups that send `depot init` | Expect the right result | As strict. K46 is `mended` only because the promise changed |
| `TwoFaultyDisksTest`, `ForgetfulDisksTest`, `ReturningHolderTest`, `ForgottenNewcomerTest`, `TwoProcessesTest`, `IdentityPollTest`, `VersionsAtStartTest`, `CutOffPlannerTest`, `PlanTokenDisclosureTest`, `ClusterIdentityTest`, KL5b, KL6; the lab's KL1, KL1b, VB1b, K21 | Expected failures now assert what happens | **Relabelled, not fixed.** The set-ups are the same, and the assertions as exact. The losses, the two committing processes and the disclosure remain, as stated limits |
| The tests that take `GroupId` or `ShardId` | Types | As strict: compared token by token |
| `ImportCommandTest`, `independent-check/roads`, `MapRulesIT` | Give `--one-way`; TH5 asserts the right result | As strict |
| The ledger's 409 for a large erasure | Excused by its count | As strict. It was missed for resends after a restore, a false alarm that is mended |

## Fixes that were taken out

Independent edits shared a build. With every fix in place, the same tests passed.

| Taken out | What failed |
|---|---|
| The wait for a mark (TF3) | `WitnessTest.twoFaultyDisksLoseNothingSilentlyThoughTheWitnessWasDown`, and two more |
| `Outrank`; comparing maps' digests | `ForgottenMapsTest.everyNodeEndsWithTheCatalogsMap`, each time |
| The leader's salt; its share in a receipt | `RecordedCutsTest.soDoesOneThatNothingHadSeenYet`; `SaltedReceiptsTest.digestsDependOnNoRowAndNoPolygon` |
| The randomness of the secret | **Nothing** in `ForgettingTest`, `SaltedReceiptsTest` or `RemovalsIT`'s test of a purge, though a known secret unmasks every hash. `SaltTest` is new, and fails |
| Deleting secrets; refusing after forgotten polygons; the purge's last step | `ForgettingTest`; `ErasureHistoryTest.afterPurgesJust...`; `RemovalsIT.afterAPurgeNoGuessIsConfirmed...` |
| A file's own zone; a given zone; refusing bare instants | `TimeZonesTest.parquetHasTheZone...`; `aGivenZoneApplies...`; `instantsWithNoZoneNeedOne` |
| Requiring weights; a cluster's `weighted` | `PlanRowsTest.suchWeightsAreRequiredOfRowsThatLackThemToo`; `CapacityIT.aPlanStatesWeights...` |
| `compare` by the assignment | `PlanRowsTest.compareFollowsTheAssignmentAsAssignDoes` |
| `expect`, in the route and in the command | `GuardedRemovalsIT.anErasureIsLargeOnlyAboveBothLimits`, each time |
| `remaining`, in the route and in the command | `GuardedRemovalsIT.aRepeatThatLeavesDropsInItsAreaFails...`, each time |
| 428, in the catalog and for loads | `LateRequestsIT.noRequestChangesAnythingWhenItArrivesAgain`, each time |
| Waiting for `init`; its revision | `SeedsTest.anEmptySeedDrawsAnIdentityOnlyAtItsOwnRevision`, each time |
| A candidate's limit, in the search and in `verify` | `CandidateLimitTest`: seven and six of its eight |
| Random ids after a restore; moving them only once | `SiteIdsTest.restoresUnderClocksThatAreBehindRepeatNoId`; `aRepeatedRestoreMovesNoId...` |

## The ledger after a purge

Excusing every 410 and 409 after a purge would hide lost batches. `forgetting.py` derives from the recorded order what a purge may have forgotten, and what it must have; eight forgeries test it.
A 410 must carry the first receipt. The judge had also excused any refused retraction after a restore if the partition ever had an erasure; now only for a forgotten one, or an incomplete or old backup.

| Run | Result |
|---|---|
| `removals`, seed 1, beside about 200 runnable threads on 32 cores | 990 410s and 12 409s excused. **Promises 20 and 74 broken once each:** a purge outlasted its 40 s, and a question its deadline. Four false alarms of promise 25, above |
| `upgrade` from 0.3.0, seed 1 | 447 410s excused. 67 false alarms: we had guessed that retracting any small batch forgets the earlier hashes, but one from before level 7 has no secret to delete. The record holds once that is stated |
| `removals`, seed 2 | Held, with 1,564 410s and 15 409s excused, and 41 forgeries caught |
| `mixed`, seed 2, beside about 80 runnable threads | 25 faults, 200 plans, no loss and no wrong answer; 3,021 410s and 21 409s excused. **Promise 58 broken once:** an export took 6.2 s |

The three missed time limits came on shared, overloaded cores. That is the likely cause, but no run on cores of its own has shown it.

## The tests that changed with shards

A second reader, who wrote the backups of shards, read every changed test from 31bf62f4 on but those of backups. Their author's neighbour read those, and found only signatures and fixtures. No test file was deleted.

| Test | Change | Verdict |
|---|---|---|
| About 45 files | `ShardId` for an `int`, new constructor arguments, renamed commands, `removals()` and its siblings | The same. Compared statement by statement with those names taken out |
| `SavedBatches`, `PlanCheck`, `PlanOrderCheck` | Go by shard | The same for a partition of one shard, and each shard's count is checked too. In a split partition no unanswered batch may fill a gap by the old rule |
| `RecoveryCheck`, `CopyCountCheck` | Pass over children that are still opening | The same without splits. **A split that never opens would pass them;** only the count of splits in a trial notices |
| `LastStepTimesTest` | Questions of 8 s or more leave a longer margin | As strict, for the new rule. The old figures are kept for 5 s |
| `ForgettingTest`, the ledger's `may_be_gone` | A load's forgotten batch gets 410 | The test is stricter: other rows are refused too. The ledger excuses more, but only by the rule for plain batches, which is the documented one |
| `PartitionStoreTest`, `SaltedReceiptsTest` | A conflict names the saved count | Stricter |
| `NodeTlsTest` | A certificate out of its time exits with 1 | As strict, for the new code |
| `EveryFieldForgedTest` | Forges a plan with shards, and exempts a shard's number | As strict: drops cannot show that number, as they cannot a version |
| `LayersTest` | The verifier may read `ShardId` | Looser by one record, which a plan's entries now hold |
| `ShardIdTest`, `RandomPartitionCommands` | A deleted method; only a root's samples are drawn | As strict. Every earlier sample is still drawn |
| `LateRequestsIT` | Two more routes, and its proxy hides the leader | Stricter |
| `AggregationTreeTest`, the zones of a query | The same assertions on a stopped clock | Read from its description alone. No hedge can then cross a zone, which is not its subject |
| The reproductions of a power cut and a slow boot | `depot init`, and new types | Limits unchanged |

Three more were changed by this reader, after a whole run:

- Two planted bugs no longer fitted the code. `level-raised-too-early` edits the same call in its new method. `no-version-floor` silences the same check at publication, which is now a call.
- `SimulationIT.everyPromiseHoldsWhileShardsSplit` wants over three splits, and seed 1 had three. A replay of a later build had five, and each shard was asked to split within 3.2 kB of the limit and sealed within five seconds: the traffic fills no more. Any change of the program changes the trace, so the count lay too near its guard.
  The shards now have 6 kB in place of 16. The seeds, the traffic and the guard are as they were.

These came after that reading, and have had no reader but the one who merged them, from their descriptions: `PartitionHostTest` expects the saved count in a conflict; `FakeNetwork` answers `listens`; the fake cluster of `BackgroundPlannerTest` has turns;
the margin of long plans in `LastStepTimesTest` has 0.3 s more; and the rolling upgrade of `FaultsIT` edits a method that has moved.

Many new tests of shards, crowds, streams and helping planners were **not seen to fail** without their code, among them `WalksIT`, `ShardedBackupsIT`, `StreamsIT` and `SplitsIT`.

**Whole runs.** The first, beside a load of over 100, failed ten groups of tests. Most were tests, descriptions and planted bugs that no longer fitted merged code. In `ProceduresIT` the status took a follower that was two entries behind for no copy, which is mended;
its refused first plan on starved cores was not traced. The second failed `ApiIT`: the API's description lacked the `drops` of a batch's 409.

**Single trials that missed their time to recover** under loads of over 200, with no loss, and were not repeated: `planner-lost` with helpers forced on; a long trial with splits, after which two causes were mended; and a recorder's restore, which ended with two shards leaderless.

## The tests that changed with the full run, what-ifs, mixed rules and look-ups

An independent tester read these, and [another reader](#a-second-reading) the last three rows. No limit, timing, workload or seed of a fault test changed.

| Test | Change |
|---|---|
| `AggregationTreeTest`, the zones of a pin | The gateway is gone, so a pin may cross once to each top relay. It asserts that exact number, and still none for a query |
| `SizeSurveyTest` | The same sizes. A first large survey is now incomplete, and a new test asserts that it becomes complete |
| `CountsOnceIT` | Its three batches now lie in shard 0, a child and a grandchild. The same assertions |
| `HelpingPlannersTest` | The first helper takes the sites and the second the bound: the same two values, swapped |
| The refusals in `PartialCoverTest`, `CapacityTest`, `ShorterTripsTest` and `RoadsOverFilesTest` | Mixes that are now answered left them. `MixedRulesTest` and `MixedRulesIT` verify each, and pin the list that is still refused |
| `DiscsInSeveralPassesTest`, `SolidDiscPlansTest` | Less memory, since the old amounts now need only one pass |
| `QuestionInputsTest`, `OutputFormatsTest`, `BackupOptionsTest` | Their bad rows, format and option are now good, so others stand in. `S3StoreTest` checks the credentials |
| `LayersTest`, `EveryFieldForgedTest` | Looser: the verifier may read three more plain records, and a plan's `closed` is exempt, since only its base can show it |
| `QuestionsIT`, `MapWhatIfIT` | A new question has exactly the first plan as its base; a label is more exact |
| `LateRequestsIT`, `ShortenTripsCommandTest` | A look-up needs no revision, and is sent late like the rest; the refusal asserted is one that still stands |
| `MapRulesIT` | The map now sends `basePlan`. The comparisons of questions leave it out, and two tests assert its value. A third failure was [the product's](what-ifs.md#the-default-base) |
| The checker's Q6 | The tester found that it accepted any stated base. It now requires the named one, or the same rules and window |

**Whole runs.** The first, beside a load of 140 to 190, was stopped before its end. It failed `LateRequestsIT`, `ArchiveFormatTest`, `MapCacheTest`, `NoDropsInLogsTest` and `ShortenTripsCommandTest`, all mended, and `SecuredClusterIT`, whose timeout in connecting was not traced.
The second failed `MapRulesIT`, and a link to a page that was not yet committed. Apart from these, `PythonPackageIT` failed once beside browser tests on overloaded cores, which was not traced either.

**Merged without a full reading:** of costs, mixed rules and look-ups, a second reader saw the parts in the cluster, the server and the verifier, and the proof of the bound on costs. The rest is below.

## A second reading

| Test | Verdict |
|---|---|
| `LateRequestsIT` | Stricter. One more route is sent again late, and must change nothing |
| `ShortenTripsCommandTest` | **Looser, and mended.** Any complaint that named the option passed. It now names both sides of the refusal again |
| `MapRulesIT` | **Looser, and mended.** The test of five sets of rules left `basePlan` out and asserted no value. It now wants the shown plan, or none with `from` |
| The checker's Q6 | **Looser, and mended.** It let a default base have had a base itself if it had a name, which the product never does, and did not compare `shortenTrips` or the kind. Its forgery changed nothing if the first plan was the base. No record has been checked with this |
| `LayersTest` | Tightened. The three records may now compute no distance and use no other package, as the rules may not. The verifier may not call the four methods by which the planner works out costs |
| `EveryFieldForgedTest` | Tightened. It had also skipped all of a what-if's `movement`, though `fromPlan` is checked. A new test forges `closed` in the three ways that need no base to refute. A smaller clearance, or a place far from every site, still passes, and `depot verify` says so |

**Code.** That reader read the engines of what-ifs and costs, the engine, bound and audit by road under a cover or a capacity, `SiteSwaps`, their checks in the verifier, look-ups and territories.
No bound was false, the verifier accepted no false claim, and no cache outlived a purge or crossed a token. Of `solver.table` only the proof was read, and of `solver.median` not the heuristics; audits decide what those find. The commands and `RoadBorders` were not read.
Random questions with scopes, windows, weights, islands and extreme costs then gave about 1,300 plans of costs and 1,800 what-ifs, each of which was verified.
They and two testers found [plans that could not be read back](../bugs/plans-that-could-not-be-read.md), [a proof that took a minute](../bugs/a-sweep-in-tiny-steps.md), [what-ifs twice as long as fresh plans](../bugs/a-small-k-kept-its-base.md) and [a radius that was no number](../bugs/a-radius-that-was-no-number.md).

## The changes after a failure in CI

The same reader read these, and ran none of them but as stated. No assertion, limit, workload or seed of a test changed.

| Change | Verdict |
|---|---|
| `TestCluster.depot` and `Shell` start commands in [sessions of their own](../bugs/starved-commands.md) | As strict. `setsid` would fork, and so hide the exit code, only in the leader of a process group, which a JVM's child never is. A job that the whole check kills no longer takes such a command with it |
| The whole check runs three cases of a class at once, and counts more cores for it | As strict: the same cases run, and `FaultsIT` is still alone. They meet less accidental load, which none of them specifies |
| It prints failures last | The same failures, count and exit code |
| `BackgroundPlannerTest`, `LineListMachine` | A new test, and a hook that does nothing by default. The earlier tests' fakes answer as before |
| The recorder's checker, of which most was read | Stricter: purges under faults, prices, roads, streams and second restores. **Looser in two places,** both by the promises: a site that the question gave may stand on no drop, and a place that was sent again during a purge is not looked for |

**Starvation remains.** That reader ran four classes over processes at once, outside the whole check. On two shared cores `QuestionsIT`, `WhatIfsIT` and six cases of `MapWhatIfIT` failed, the first two by a first plan that was 10 s late.
On five cores all passed, `MapRulesIT` too, but for `QuestionsIT`, whose first plan was late again. That plan has no base, and uses none of the code that was mended.
