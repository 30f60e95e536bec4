package depot.cluster.partition;

import static depot.cluster.catalog.CurrentRevision.atCurrentRevision;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.awaitility.Awaitility.await;

import depot.cluster.FakeNetwork;
import depot.cluster.archive.ArchiveBackup;
import depot.cluster.archive.FakeCatalog;
import depot.cluster.archive.LostErasureIds;
import depot.cluster.archive.PlanArchive;
import depot.cluster.archive.PlanListing;
import depot.cluster.archive.RecordAdministration;
import depot.cluster.archive.RecordCheck;
import depot.cluster.archive.Requester;
import depot.cluster.catalog.ExpectedRevision;
import depot.cluster.catalog.Member;
import depot.cluster.catalog.PartitionGrowth;
import depot.cluster.jobs.PlanJobRunner;
import depot.cluster.jobs.PlanJobServer;
import depot.cluster.jobs.RequestState;
import depot.cluster.membership.MissingPartitions;
import depot.cluster.rpc.Timeouts;
import depot.cluster.tree.AggregationTree;
import depot.geometry.Drops;
import depot.geometry.Points;
import depot.geometry.Polygon;
import depot.geometry.Space;
import depot.load.LoadManifest;
import depot.plan.Coverage;
import depot.plan.OpenLoad;
import depot.plan.Plan;
import depot.plan.Question;
import depot.plan.ShardId;
import depot.planner.DraftHandover;
import depot.raft.WitnessRecord;
import depot.search.Deadline;
import depot.store.BackupReceipt;
import depot.store.Digest;
import depot.store.ErasureScope;
import depot.store.LoadBatch;
import depot.store.RestoreGap;
import depot.store.RestoreId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/// Real stores, planners and a plan chain, over groups whose disks the test puts back.
@Timeout(120)
class RecordedCutsTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final Question UNSEARCHED = Question.of(3, 0).withFresh(true);

  /// The first draft answers it, on a cut that it reserves.
  private static final Question SEARCHED = Question.of(3, 600).withFactor(2.05).withFresh(true);

  private static final String HASH = "ab".repeat(32);
  private static final LoadManifest RESTORE =
      new LoadManifest(RestoreId.of(HASH, HASH), 10, 5, HASH, true);

  @TempDir Path root;
  private final FakeNetwork network = new FakeNetwork(3, 2);
  private final FakeCatalog catalog = new FakeCatalog();
  private final List<FakeGroup> groups = List.of(new FakeGroup(), new FakeGroup());
  private final List<PartitionHost> hosts = new ArrayList<>();
  private final List<PlanJobRunner> runners = new ArrayList<>();
  private final List<PlanArchive> archives = new ArrayList<>();
  private final List<RecordCheck> checks = new ArrayList<>();
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private volatile Consumer<String> beforeCommit = _ -> {};
  private volatile boolean asLevel4;

  @BeforeEach
  void start() throws IOException {
    Path empty = Files.createDirectory(root.resolve("empty"));
    for (Member member : network.members()) {
      String node = member.id();
      var topology = network.topologyOf(node);
      var peers = network.peersOf(node);
      var host =
          new PartitionHost(
              topology,
              peers,
              root.resolve(node),
              InstantSource.system(),
              new DiskSpaceGuard(() -> Long.MAX_VALUE, 0));
      hosts.add(host);
      for (int partition = 0; partition < groups.size(); partition++) {
        FakeGroup group = groups.get(partition);
        host.host(ShardId.root(partition), machine -> group.join(node, machine, empty));
      }
      var watched =
          catalog.withLog((table, command, timeout) -> {
            beforeCommit.accept(new String(command, UTF_8));
            return catalog.submit(table, asLevel4 ? withoutRecords(command) : command, timeout);
          });
      var archive = new PlanArchive(topology, peers, watched, root.resolve(node + "p"), 1 << 30);
      var tree = new AggregationTree(topology, peers, host, threads, 1, 2, System::nanoTime);
      archives.add(archive);
      checks.add(archive.records(tree));
      runners.add(new PlanJobRunner(tree, archive, InstantSource.system()));
    }
  }

  @AfterEach
  void stop() throws IOException {
    network.members().forEach(member -> network.dead.add(member.id()));
    await().until(() -> network.underWay.get() == 0);
    threads.shutdown();
    for (PartitionHost host : hosts) {
      host.close();
      host.release(ShardId.root(0));
      host.release(ShardId.root(1));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLossOfPlannedBatchesIsMissingUntilItIsAccepted(boolean searches) throws Exception {
    Question question = searches ? SEARCHED : UNSEARCHED;
    Path old = saveFirstBatches();
    save(0, 3);
    save(0, 4);
    assertThat(plan(question).coverage().drops()).isEqualTo(1 + 2 + 3 + 4);
    groups.getFirst().putBack(old);

    assertRefused(question, "version 3 of partition 0 is gone", 0);
    for (int drops = 5; drops <= 7; drops++) {
      save(0, drops);
    }
    records().recordAll();
    assertRefused(question, "version 3 of partition 0 has been used again", 0);
    Plan partial = plan(question.withAllowPartial(true));
    assertThat(partial.missing()).containsExactly(0);
    assertThat(partial.coverage().drops()).isEqualTo(2);
    assertThat(missing()).singleElement().returns(List.of(0), MissingPartitions::partitions);
    assertThat(records().objectionTo(pin(0), () -> {})).get().asString().contains("accept-loss");
    assertThat(records().objectionTo(pin(1), () -> {})).isEmpty();

    assertThat(acceptLosses(0, 1)).containsExactly(0);
    assertThat(missing()).isEmpty();
    assertThat(plan(question).coverage().drops()).isEqualTo(1 + 2 + 5 + 6 + 7);
  }

  @Test
  void aLossThatOnlyThePeriodicRecordCoversIsFoundAndNoVersionFallsAfterIt() throws Exception {
    Path old = saveFirstBatches();
    save(0, 3);
    save(0, 4);
    records().recordAll();
    assertThat(groups.getFirst().applied).noneMatch(PartitionCommand.Pin.class::isInstance);
    groups.getFirst().putBack(old);
    assertRefused(UNSEARCHED, "version 3 of partition 0 is gone", 0);

    acceptLosses(0);
    assertThat(plan(UNSEARCHED).coverage().entryOf(0).orElseThrow())
        .returns(4L, Coverage.Entry::version)
        .returns(1L, Coverage.Entry::drops);
    assertThat(hosts.getFirst().receipts(ShardId.root(0), 4, Optional.empty()).orElseThrow())
        .hasSize(1);

    // An accepted loss excuses no later one.
    groups.getFirst().putBack(old);
    assertRefused(UNSEARCHED, "version 4 of partition 0 is gone", 0);
  }

  @Test
  void aLateCopyOfAnAcceptanceAcceptsNoLaterLoss() throws Exception {
    Path old = saveFirstBatches();
    save(0, 3);
    records().recordAll();
    groups.getFirst().putBack(old);
    var first = new ExpectedRevision(0);
    var told =
        new ExpectedRevision(
            catchThrowableOfType(
                    ExpectedRevision.StaleException.class,
                    () -> administration().acceptLosses(Set.of(0), first))
                .current());
    assertThat(administration().acceptLosses(Set.of(0), told)).containsExactly(0);
    assertThat(administration().acceptLosses(Set.of(0), told)).isEmpty();

    groups.getFirst().putBack(old);

    for (ExpectedRevision copy : List.of(first, told)) {
      assertThatThrownBy(() -> administration().acceptLosses(Set.of(0), copy))
          .isInstanceOf(ExpectedRevision.StaleException.class);
    }
    assertThat(missing()).singleElement().returns(List.of(0), MissingPartitions::partitions);
  }

  @Test
  void aLossThatOnlyTheWitnessKnowsOfIsMissingUntilItIsAccepted() throws Exception {
    saveFirstBatches();
    for (int drops = 3; drops <= 4; drops++) {
      assertThat(records().recordLoss(ShardId.root(0), WitnessRecord.FIRST)).isTrue();
      save(0, drops);
      records().recordAll();
      assertRefused(UNSEARCHED, "partition 0 went on from a replica that was behind", 0);

      assertThat(acceptLosses(0, 1)).containsExactly(0);
      assertThat(plan(UNSEARCHED).missing()).isEmpty();
    }
  }

  @Test
  void aPlanThatReadTheRecordsJustBeforeSuchALossIsRefused() throws Exception {
    saveFirstBatches();
    beforeCommit =
        command -> {
          if (command.contains("\"publish\"")) {
            assertThat(records().recordLoss(ShardId.root(0), WitnessRecord.FIRST)).isTrue();
          }
        };

    assertRefused(UNSEARCHED, "partition 0 went on from a replica that was behind", 0);
  }

  @Test
  void anErasureThatPartition0HasLostTakesNothingFromAYoungerOne() throws Exception {
    var everywhere = List.of(Polygon.rectangle(-180, -90, 180, 90));
    Path old = saveFirstBatches();
    atCurrentRevision(
        it -> hosts.getFirst().leaders().erase(0, "once", everywhere, false, it, TIMEOUT));
    // As if partition 1 had been added since.
    network.erasures.replaceAll(it -> new PartitionGrowth.ErasureCount(it.erasure(), 1));
    groups.getFirst().putBack(old);

    for (int partition : List.of(1, 0, 1)) {
      atCurrentRevision(it ->
          hosts.getFirst().leaders().erase(partition, "once", everywhere, false, it, TIMEOUT));
    }

    assertThat(pin(0).drops()).isZero();
    assertThat(pin(1).drops()).isEqualTo(2);
  }

  /// The catalog did not say whether partition 1 was there yet.
  @Test
  void anErasureOfUncertainScopeIsRefusedWhereItWasNotMade() throws Exception {
    var everywhere = List.of(Polygon.rectangle(-180, -90, 180, 90));
    PartitionHost host = hosts.getFirst();
    long made =
        atCurrentRevision(it -> host.leaders().erase(1, "made", everywhere, false, it, TIMEOUT))
            .version();
    for (String id : List.of("made", "missed")) {
      var first =
          new RemovalCommand.Erase(
              ShardId.root(0),
              false,
              Digest.of(List.of(id.getBytes(UTF_8))),
              everywhere,
              new ErasureScope(1, false));
      host.leaders()
          .submitDespiteBusy(new PartitionCommand.Recorded(first), Timeouts.after(TIMEOUT));
    }
    save(1, 3);

    assertThat(
            atCurrentRevision(it -> host.leaders().erase(1, "made", everywhere, false, it, TIMEOUT))
                .version())
        .isEqualTo(made);
    assertThat(
            atCurrentRevision(
                    it -> host.leaders().erase(1, "missed", everywhere, false, it, TIMEOUT))
                .text())
        .contains("use a new id");
    assertThat(pin(1).drops()).isEqualTo(3);
  }

  private List<DropExporter> exporters() {
    return hosts.stream().map(PartitionHost::exporter).toList();
  }

  @Test
  void aVersionThatWasUsedAgainIsNotExportedUnderItsLostDigest() throws Exception {
    DropExporter exporter = exporters().getFirst();
    Path old = saveFirstBatches();
    save(0, 3);
    Coverage.Entry lost = plan(UNSEARCHED).coverage().entryOf(0).orElseThrow();
    groups.getFirst().putBack(old);
    save(0, 5);
    Coverage.Entry present =
        leaders().pin(ShardId.root(0), TIMEOUT).orElseThrow().entries().getFirst();

    assertThat(present.version()).isEqualTo(lost.version());
    assertThat(
            exporter.page(
                ShardId.root(0), lost.version(), Optional.of(lost.digest()), new double[0]))
        .isInstanceOf(DropExporter.Outcome.Gone.class);
    assertThat(
            exporter.page(
                ShardId.root(0), lost.version(), Optional.of(present.digest()), new double[0]))
        .isInstanceOf(DropExporter.Outcome.Page.class);
  }

  @Test
  void noLostVersionOfAPlanIsExportedOnceTheLossIsAccepted() throws Exception {
    List<DropExporter> exporters = exporters();
    Path old = saveFirstBatches();
    plan(UNSEARCHED);
    for (int drops = 3; drops <= 4; drops++) {
      save(0, drops);
      plan(UNSEARCHED);
    }
    groups.getFirst().putBack(old);
    // Version 2 is used again, and 3 is skipped.
    save(0, 5);

    acceptLosses(0);

    assertThat(List.of(1L, 2L, 3L, plan(UNSEARCHED).coverage().versionOf(0)))
        .map(version ->
            exporters
                .getFirst()
                .page(ShardId.root(0), version, Optional.empty(), new double[0])
                .getClass()
                .getSimpleName())
        .containsExactly("Page", "Gone", "Gone", "Page");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLossThatWasSeenOutlastsANewBatchWithTheSameRows(boolean byAPlan) throws Exception {
    Path old = saveFirstBatches();
    save(0, 3);
    plan(UNSEARCHED);
    groups.getFirst().putBack(old);
    if (byAPlan) {
      assertRefused(UNSEARCHED, "version 2 of partition 0 is gone", 0);
    } else {
      assertThat(missing()).hasSize(1);
    }

    leaders().save(0, batch(3).in(new LoadBatch("another day", 0, 3, "")), TIMEOUT);

    assertRefused(UNSEARCHED, "saved changes were lost", 0);
    acceptLosses(0);
    assertThat(plan(UNSEARCHED).complete()).isTrue();
  }

  @Test
  void soDoesOneThatNothingHadSeenYet() throws Exception {
    Path old = saveFirstBatches();
    save(0, 3);
    plan(UNSEARCHED);
    groups.getFirst().putBack(old);

    leaders().save(0, batch(3).in(new LoadBatch("another day", 0, 3, "")), TIMEOUT);

    assertThat(missing()).isNotEmpty();
  }

  @Test
  void aLossThatIsNotedAgainAsItIsAcceptedEnds() throws Exception {
    Path old = saveFirstBatches();
    save(0, 3);
    records().recordAll();
    groups.getFirst().putBack(old);
    var held = new AtomicBoolean();
    var accepting = new CompletableFuture<Void>();
    var noted = new CompletableFuture<Void>();
    beforeCommit =
        command -> {
          if (command.contains("\"advance\"") && held.compareAndSet(false, true)) {
            accepting.join();
          } else if (command.contains("\"accept-loss\"")) {
            accepting.complete(null);
            noted.join();
          }
        };
    var _ =
        threads.submit(() -> {
          try {
            return checks.getLast().missing(_ -> true);
          } finally {
            noted.complete(null);
          }
        });
    await().untilTrue(held);

    acceptLosses(0);

    assertThat(missing()).isEmpty();
  }

  @Test
  void anExportIsHeldToTheStoredVersionsOfItsOwnPartition() throws Exception {
    saveFirstBatches();
    records().alsoHoldPlansTo(() -> new Marks(List.of(new Marks.Mark(0, 2, 7))));

    assertThat(records().objectionTo(pin(0), () -> {}).orElse("")).contains("version 2");
    assertThat(records().objectionTo(pin(1), () -> {})).isEmpty();
  }

  @Test
  void aLossThatOnlyABackupShowsIsMissingUntilItIsAccepted() throws Exception {
    Path old = saveFirstBatches();
    records().recordAll();
    save(0, 3);
    Marks backedUp = Marks.of(pin(0));
    assertThat(records().recordLossesAmong(backedUp)).isTrue();
    assertThat(missing()).isEmpty();
    groups.getFirst().putBack(old);

    assertThat(records().recordLossesAmong(backedUp)).isTrue();

    assertRefused(UNSEARCHED, "version 2 of partition 0 is gone", 0);

    acceptLosses(0);
    assertThat(records().recordLossesAmong(records().neverGivenUp(backedUp))).isTrue();
    assertThat(missing()).isEmpty();
  }

  @Test
  void anIdOfOtherPolygonsOrOfAnEarlierReleaseErasesNothingBeyondItsScope() throws Exception {
    var everywhere = List.of(Polygon.rectangle(-180, -90, 180, 90));
    var other = List.of(Polygon.rectangle(0, 0, 1, 1));
    PartitionHost host = hosts.getFirst();
    save(1, 3);
    for (ErasureScope scope : List.of(new ErasureScope(1, true), ErasureScope.UNKNOWN)) {
      String id = scope.toString();
      var first =
          new RemovalCommand.Erase(
              ShardId.root(0),
              false,
              Digest.of(List.of(id.getBytes(UTF_8))),
              scope.exact() ? other : everywhere,
              scope);
      host.leaders()
          .submitDespiteBusy(new PartitionCommand.Recorded(first), Timeouts.after(TIMEOUT));

      assertThat(
              atCurrentRevision(it -> host.leaders().erase(1, id, everywhere, false, it, TIMEOUT))
                  .text())
          .contains("use a new id");
      assertThat(pin(1).drops()).isEqualTo(3);
    }
  }

  @Test
  void theSameBatchesSentAgainCountOnceTheLossIsAccepted() throws Exception {
    Path old = saveFirstBatches();
    save(0, 3);
    save(0, 4);
    records().recordAll();
    groups.getFirst().putBack(old);
    save(0, 4);
    save(0, 3);
    assertThat(missing()).isNotEmpty();

    acceptLosses(0);

    assertThat(plan(UNSEARCHED).coverage().drops()).isEqualTo(1 + 2 + 3 + 4);
  }

  @Test
  void aClusterThatHasLostAllItsDropsSaysSo() throws Exception {
    save(0, 1);
    records().recordAll();
    groups.getFirst().putBack(root.resolve("empty"));

    assertRefused(UNSEARCHED, "version 1 of partition 0 is gone", 0);
  }

  @Test
  void removalsPurgesAndALaggingReplicaRaiseNoAlarm() throws Exception {
    saveFirstBatches();
    plan(UNSEARCHED);
    groups.getFirst().leader = "n1";
    groups.getFirst().frozen.add("n0");
    save(0, 30);
    records().recordAll();
    hosts.getFirst().leaders().retract(0, batch(1), Optional.empty(), false, TIMEOUT);
    records().recordAll();
    var west =
        new Polygon(List.of(Points.of(Space.EUCLIDEAN_2, -1, -1, 0.5, -1, 0.5, 2, -1, 2, -1, -1)));
    assertThat(
            atCurrentRevision(it ->
                    hosts.getFirst().leaders().erase(0, "e", List.of(west), false, it, TIMEOUT))
                .drops())
        .isPositive();
    PurgePoint point =
        hosts.getFirst().leaders().beginPurge(ShardId.root(0), TIMEOUT).orElseThrow();
    await()
        .atMost(TIMEOUT)
        .until(() -> hosts.get(1).purge(point), Optional.of("its checkpoint")::equals);

    assertThat(missing()).isEmpty();
    assertThat(plan(UNSEARCHED).coverage().versionOf(0)).isEqualTo(4);
    // As a leader would that has been deposed, or has yet to apply its log.
    var check =
        hosts
            .getFirst()
            .compare(
                ShardId.root(0), Optional.of(new Marks.Mark(0, 0, 0)), Marks.of(pin(0)), TIMEOUT);
    assertThat(check).isEmpty();
  }

  @Test
  void concurrentPlansRecordsAndBatchesRaiseNoAlarm() throws Exception {
    saveFirstBatches();
    var work = new ArrayList<Future<?>>();
    for (int node = 0; node < 3; node++) {
      int own = node;
      work.add(
          threads.submit(() -> {
            for (int round = 0; round < 4; round++) {
              save(round % 2, 10 + 4 * own + round);
              checks.get(own).recordAll();
              assertThat(checks.get(own).missing(_ -> true)).isEmpty();
              assertThat(answer(own, Requester.USER, round < 2 ? SEARCHED : UNSEARCHED))
                  .isInstanceOf(RequestState.Published.class);
            }
            return null;
          }));
    }
    for (Future<?> each : work) {
      each.get();
    }
  }

  /// The plan gets as far as its reservation while the catalog holds back every read of records.
  @Test
  void noPinWaitsForTheRecords() throws Exception {
    saveFirstBatches();
    records().recordAll();
    save(0, 3);
    var reserved = new CountDownLatch(1);
    beforeCommit =
        command -> {
          if (command.contains("\"reserve\"")) {
            reserved.countDown();
          } else if (command.contains("\"records\"")) {
            await().atMost(TIMEOUT).until(() -> reserved.getCount() == 0);
          }
        };

    assertThat(plan(SEARCHED).complete()).isTrue();
  }

  private static byte[] withoutRecords(byte[] command) {
    var entry = (ObjectNode) JsonMapper.shared().readTree(command);
    entry.remove("compared");
    return JsonMapper.shared().writeValueAsBytes(entry);
  }

  @Test
  void theVersionsOfAPlanOfLevel4CountAfterTheUpgrade() throws Exception {
    asLevel4 = true;
    Path old = saveFirstBatches();
    save(0, 3);
    plan(SEARCHED);
    asLevel4 = false;
    assertThat(missing()).isEmpty();

    groups.getFirst().putBack(old);
    assertRefused(UNSEARCHED, "version 2 of partition 0 is gone", 0);
  }

  @Test
  void aRestoresPartitionsAreMissingBeforeTheyAreOpenedAndTheScheduleGetsNoPartialPlan()
      throws Exception {
    assertThat(administration().beginRestore(List.of(0, 1))).isTrue();
    assertRefused(UNSEARCHED, "a restore has not finished partitions [0, 1]", 0, 1);

    save(1, 2);
    assertThat(administration().finishRestore(1)).isTrue();
    assertThat(administration().beginRestore(List.of(0, 1))).isTrue();
    assertRefused(SEARCHED, "a restore has not finished partitions [0]", 0);
    Question partial = UNSEARCHED.withAllowPartial(true);
    assertThat(plan(partial).missing()).containsExactly(0);
    assertThat(answer(0, Requester.SCHEDULE, partial).toString()).contains("a restore has not");
    assertThat(records().isRestoring()).isTrue();

    administration().finishRestore(0);
    assertThat(records().isRestoring()).isFalse();
    assertThat(plan(UNSEARCHED).complete()).isTrue();
  }

  @Test
  void anOpenRestoreIsMissingThoughTheCatalogWasNotToldAndCanBeAbandoned() throws Exception {
    save(1, 2);
    hosts.getFirst().leaders().openLoad(0, RESTORE, TIMEOUT);
    assertRefused(UNSEARCHED, "a restore has not finished partitions [0]", 0);
    assertThat(missing())
        .singleElement()
        .returns(MissingPartitions.Cause.RESTORE, MissingPartitions::cause);

    assertThat(abandonRestore(0)).containsExactly(0);
    save(0, 1);
    records().recordAll();
    assertRefused(UNSEARCHED, "the restore of partition 0 was abandoned", 0);

    acceptLosses(0);
    assertThat(plan(UNSEARCHED).coverage().drops()).isEqualTo(3);
    assertThat(administration().beginRestore(List.of(0, 1))).isFalse();
    assertThat(administration().finishRestore(0)).isFalse();
    assertThat(missing()).isEmpty();
  }

  @Test
  void noVersionOfARestoredPlanIsUsedAgainAfterAnAbandonment() throws Exception {
    ArchiveBackup.Entry entry;
    byte[] body;
    var lost = new RecordedCutsTest();
    lost.root = Files.createDirectory(root.resolve("lost"));
    lost.start();
    try {
      for (int batch = 1; batch <= 5; batch++) {
        lost.save(1, batch);
      }
      lost.plan(UNSEARCHED);
      ArchiveBackup backup = lost.archives.getFirst().backup();
      PlanListing plan = backup.list(List.of()).plans().getFirst();
      entry =
          new ArchiveBackup.Entry(
              plan.id(), plan.publishedAt(), plan.header().request(), plan.header().body());
      body = backup.body(plan).orElseThrow();
    } finally {
      lost.stop();
    }
    administration().markRestoring(List.of(0, 1));
    archives.getFirst().backup().restore(entry, body);

    abandonRestore(0);
    acceptLosses(0, 1);
    save(1, 9);

    assertThat(plan(UNSEARCHED).coverage().versionOf(1)).isGreaterThan(5);
  }

  @Test
  void dropsThatArriveAsTheirRestoreIsAbandonedAreNotDeletedUnsaved() throws Exception {
    leaders().openLoad(0, RESTORE, TIMEOUT);
    restoreFirstBatchAsItIsAbandoned();

    assertThatThrownBy(() -> abandonRestore(0)).hasMessageContaining("only 0 were saved");
    assertThat(pin(0).drops()).isEqualTo(5);
    abandonRestore(5);
    save(0, 5);

    assertThat(pin(0).drops()).isEqualTo(5);
  }

  private void restoreFirstBatchAsItIsAbandoned() {
    beforeCommit =
        command -> {
          if (command.toLowerCase(Locale.ROOT).contains("\"abandon-")) {
            assertThatCode(() -> saveInLoad(RESTORE, 0, 5)).doesNotThrowAnyException();
          }
        };
  }

  @Test
  void afterARestoreWithoutPartition0OnlyANewErasureTakesDrops() throws Exception {
    assertThat(eraseAll(1, "known").drops()).isZero();
    save(1, 2);
    leaders().openLoad(0, RESTORE, TIMEOUT);
    abandonRestore(0);
    save(0, 1);

    assertThat(eraseAll(0, "old").drops()).isOne();
    assertThat(eraseAll(1, "old").text()).contains("an abandoned restore lost the ids");
    assertThat(eraseAll(1, "known").replayed()).isTrue();
    assertThat(pin(1).drops()).isEqualTo(2);
    assertThat(eraseAll(1, ErasureScope.newIdPrefix(network.identity()) + "1").drops())
        .isEqualTo(2);
    assertThat(eraseAll(1, "old").kind()).isEqualTo(PartitionReply.Kind.DONE);
  }

  /// VG4.
  @Test
  void soItIsIfAnOldReleaseAbandonedIt() throws Exception {
    save(1, 2);
    // With no load to close, only the catalog hears of it, as under that release.
    administration().beginRestore(List.of(0));
    abandonRestore(0);

    new LostErasureIds(records(), hosts.getFirst()).migrate();

    assertThat(eraseAll(1, "old").text()).contains("an abandoned restore lost the ids");
    assertThat(pin(1).drops()).isEqualTo(2);
  }

  @Test
  void aLaterStartBlamesNoPartitionThatWasEmptyThen() throws Exception {
    leaders().openLoad(0, RESTORE, TIMEOUT);
    abandonRestore(0);
    save(1, 2);

    new LostErasureIds(records(), hosts.getFirst()).migrate();

    assertThat(eraseAll(1, "new").drops()).isEqualTo(2);
  }

  @Test
  void keptDropsAreNeitherTakenByAnOldErasureNorPassedOverByARetraction() throws Exception {
    keepFirstBatch();
    var file = new LoadManifest("file", 5, 5, HASH, false);
    leaders().openLoad(0, file, TIMEOUT);

    assertThat(eraseAll(0, "old").text()).contains("an abandoned restore lost the ids");
    assertThat(
            leaders()
                .retract(0, batch(5), Optional.of(new LoadBatch("file", 0, 5, "")), false, TIMEOUT)
                .text())
        .contains("kept the drops of an abandoned restore");
    assertThat(pin(0).drops()).isEqualTo(5);
  }

  @Test
  void aBatchOfAnAbandonedRestoreCountsOnceWhenItIsSentAgain() throws Exception {
    leaders().openLoad(0, RESTORE, TIMEOUT);
    saveInLoad(RESTORE, 0, 5);

    assertThatThrownBy(() -> abandonRestore(4)).hasMessageContaining("may be the last copy");
    assertThat(administration().beginRestore(List.of(0))).as("nothing was changed").isTrue();
    abandonRestore(5);
    assertThat(pin(0).drops()).isZero();
    save(0, 5);

    assertThat(pin(0).drops()).isEqualTo(5);
  }

  @Test
  void aNodeOfAnEarlierReleaseEndsNoRestoreUnchecked() throws Exception {
    leaders().openLoad(0, RESTORE, TIMEOUT);

    assertThat(submit(new RestoreCommand.FinishRestore(ShardId.root(0), RESTORE.id(), 0)).kind())
        .isEqualTo(PartitionReply.Kind.REJECTED);
    assertThat(pin(0).openLoads()).hasSize(1);
  }

  private PartitionReply submit(PartitionCommand command) throws InterruptedException {
    return leaders().submitDespiteBusy(command, Timeouts.after(TIMEOUT));
  }

  /// As release 0.3.0 could abandon a restore.
  private void keep(String id, RestoreGap... gaps) throws InterruptedException {
    hosts.getFirst().images().note(ShardId.root(0), List.of(gaps), TIMEOUT);
    submit(new LoadCommand.CloseLoad(ShardId.root(0), id));
  }

  private void keepFirstBatch() throws Exception {
    leaders().openLoad(0, RESTORE, TIMEOUT);
    saveInLoad(RESTORE, 0, 5);
    keep(RESTORE.id(), RestoreGap.values());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aFileWhoseBatchIdsWereRestoredWithoutItsLoadFinishesWhenItIsSentAgain(boolean kept)
      throws Exception {
    var file = new LoadManifest("file", 9, 5, HASH, false);
    List<BackupReceipt> receipts =
        Stream.of(new LoadBatch("file", 0, 5, ""), new LoadBatch("file", 1, 4, ""))
            .map(it -> new BackupReceipt(batch(it.rows()).in(it).key(), it.rows()))
            .sorted(Comparator.comparing(it -> it.batch().id()))
            .toList();
    String id =
        RestoreId.of(
            HASH, HexFormat.of().formatHex(Digest.sha256().digest(BackupReceipt.encode(receipts))));
    var restore = new LoadManifest(id, 9, 5, HASH, true);
    leaders().openLoad(0, restore, TIMEOUT);
    saveInLoad(restore, 0, 5);
    saveInLoad(restore, 1, 4);
    submit(
        new PartitionCommand.Strict(
            new RestoreCommand.Restore(ShardId.root(0), id, List.of(), receipts)));
    save(1, 2);

    if (kept) {
      keep(id, RestoreGap.LOADS);
    } else {
      abandonRestore(9);
    }
    leaders().openLoad(0, file, TIMEOUT);
    saveInLoad(file, 0, 5);
    saveInLoad(file, 0, 5);
    assertThat(pin(0).openLoads()).containsExactly(new OpenLoad(0, "file", 9, 5));
    saveInLoad(file, 1, 4);

    assertThat(pin(0).openLoads()).isEmpty();
    assertThat(pin(0).drops()).isEqualTo(9);
    String erasure = kept ? "any" : ErasureScope.newIdPrefix(network.identity()) + "1";
    assertThat(eraseAll(0, erasure).drops() + eraseAll(1, erasure).drops()).isEqualTo(11);
  }

  private void saveInLoad(LoadManifest load, int index, int drops) throws InterruptedException {
    var position = new LoadBatch(load.id(), index, drops, "");
    assertThat(leaders().save(0, batch(drops), position, TIMEOUT).kind())
        .isEqualTo(PartitionReply.Kind.DONE);
  }

  private Set<Integer> acceptLosses(Integer... partitions) throws Exception {
    return atCurrentRevision(it -> administration().acceptLosses(Set.of(partitions), it));
  }

  private Set<Integer> abandonRestore(long savedDrops) throws Exception {
    return atCurrentRevision(it -> administration().abandonRestore(it, savedDrops));
  }

  private PartitionReply eraseAll(int partition, String id) throws Exception {
    var everywhere = List.of(Polygon.rectangle(-180, -90, 180, 90));
    return atCurrentRevision(it -> leaders().erase(partition, id, everywhere, false, it, TIMEOUT));
  }

  private PartitionLeaders leaders() {
    return hosts.getFirst().leaders();
  }

  @Test
  void aLateAbandonmentEndsNoRestoreThatWasResumed() throws Exception {
    administration().beginRestore(List.of(0, 1));
    long told =
        catchThrowableOfType(
                ExpectedRevision.StaleException.class,
                () -> administration().abandonRestore(new ExpectedRevision(0), 0))
            .current();
    administration().beginRestore(List.of(0, 1));

    long next =
        catchThrowableOfType(
                ExpectedRevision.StaleException.class,
                () -> administration().abandonRestore(new ExpectedRevision(told), 0))
            .current();

    assertThat(administration().abandonRestore(new ExpectedRevision(next), 0))
        .containsExactly(0, 1);
  }

  @Test
  void onlyAPurgeGetsACutOfAPartitionThatHasLostChanges() throws Exception {
    Path old = saveFirstBatches();
    save(0, 3);
    records().recordAll();
    groups.getFirst().putBack(old);

    assertThatThrownBy(() -> records().pinAll(TIMEOUT)).hasMessageContaining("changes were lost");
    assertThat(records().pinAllDespiteLosses(TIMEOUT).coverage().drops()).isEqualTo(3);
  }

  @Test
  void nothingIsCompleteWhileALostPartitionHasYetToBeOpenedAgain() throws Exception {
    records().requireNoneBeyond(2);

    records().recordLossesAmong(new Marks(List.of(new Marks.Mark(2, 1, 7))));

    assertThatThrownBy(() -> records().requireNoneBeyond(2)).hasMessageContaining("partition 2");
    assertThatThrownBy(() -> records().pinAll(TIMEOUT)).hasMessageContaining("partition 2");
  }

  /// Returns a copy of partition 0 at version 1.
  private Path saveFirstBatches() throws Exception {
    save(0, 1);
    save(1, 2);
    groups.getFirst().checkpoint("n0", root.resolve("old"));
    return root.resolve("old");
  }

  private void assertRefused(Question question, String reason, Integer... missing) {
    assertThat(answer(0, Requester.USER, question))
        .isInstanceOfSatisfying(
            RequestState.Unavailable.class,
            refusal -> {
              assertThat(refusal.reason()).contains(reason);
              assertThat(refusal.missing()).containsExactly(missing);
            });
  }

  private Plan plan(Question question) throws IOException {
    RequestState state = answer(0, Requester.USER, question);
    assertThat(state).isInstanceOf(RequestState.Published.class);
    return archives.getFirst().read(((RequestState.Published) state).plan(), TIMEOUT);
  }

  private RequestState answer(int node, Requester requester, Question question) {
    try (PlanJobServer.Attempts attempts =
        runners
            .get(node)
            .begin(
                UUID.randomUUID().toString(),
                requester,
                question.withThreads(1),
                Deadline.after(question.seconds(), System::nanoTime),
                128 << 20,
                _ -> {},
                DraftHandover.NONE)) {
      return Stream.generate(attempts::next).flatMap(Optional::stream).findFirst().orElseThrow();
    }
  }

  private RecordCheck records() {
    return checks.getFirst();
  }

  private List<MissingPartitions> missing() throws IOException {
    return records().missing(_ -> true);
  }

  private RecordAdministration administration() {
    return new RecordAdministration(records(), hosts.getFirst());
  }

  private Coverage pin(int partition) {
    return hosts.getFirst().pin(ShardId.root(partition), TIMEOUT).orElseThrow();
  }

  private void save(int partition, int drops) throws InterruptedException {
    assertThat(hosts.getFirst().leaders().save(partition, batch(drops), TIMEOUT).kind())
        .isEqualTo(PartitionReply.Kind.DONE);
  }

  private static Batch batch(int drops) {
    var batch = new Batch.Builder(Space.EUCLIDEAN_2);
    batch.add(
        Drops.of(
            new Points(
                Space.EUCLIDEAN_2, new SplittableRandom(drops).doubles(2L * drops).toArray())));
    return batch.build("of " + drops);
  }
}
