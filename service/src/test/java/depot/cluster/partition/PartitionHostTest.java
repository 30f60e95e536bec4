package depot.cluster.partition;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import depot.KnownBug;
import depot.cluster.FakeNetwork;
import depot.cluster.catalog.ExpectedRevision;
import depot.cluster.catalog.FormatLevels;
import depot.cluster.catalog.Member;
import depot.cluster.partition.PartitionReply.Kind;
import depot.cluster.rpc.GroupId;
import depot.cluster.rpc.Peers;
import depot.cluster.rpc.RpcEndpoint;
import depot.cluster.rpc.RpcException;
import depot.cluster.rpc.RpcMethod;
import depot.cluster.rpc.RpcTransport;
import depot.cluster.rpc.Timeouts;
import depot.geometry.Drops;
import depot.geometry.Points;
import depot.geometry.Polygon;
import depot.geometry.Space;
import depot.index.Segment;
import depot.load.LoadManifest;
import depot.load.LoadPeriod;
import depot.plan.Coverage;
import depot.plan.ShardId;
import depot.query.PartitionSnapshot;
import depot.raft.RaftReply;
import depot.raft.Replica;
import depot.runtime.Timing;
import depot.server.api.ExpiryRoutes;
import depot.server.api.PartitionRoutes;
import depot.server.api.RouteFixture;
import depot.store.BatchPart;
import depot.store.StorePurges;
import depot.store.StoreSettings;
import depot.store.UnknownFormatException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.time.YearMonth;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Partition 0 is on nodes 0 to 2. Node 3 holds nothing, and takes the requests.
class PartitionHostTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final FakeNetwork network = new FakeNetwork(4, 1);
  private final FakeGroup group = new FakeGroup();
  private final AtomicLong freeBytes = new AtomicLong(Long.MAX_VALUE);
  private final List<PartitionHost> hosts = new ArrayList<>();
  private final List<DropExporter> exporters = new ArrayList<>();
  @TempDir Path root;

  @BeforeEach
  void start() throws IOException {
    Path empty = Files.createDirectory(root.resolve("empty"));
    for (String node : List.of("n0", "n1", "n2", "n3")) {
      var topology = network.topologyOf(node);
      var peers = network.peersOf(node);
      var host =
          new PartitionHost(
              topology,
              peers,
              root.resolve(node),
              InstantSource.system(),
              new DiskSpaceGuard(freeBytes::get, 0));
      hosts.add(host);
      exporters.add(host.exporter());
      if (!node.equals("n3")) {
        host.host(ShardId.root(0), machine -> group.join(node, machine, empty));
      }
    }
  }

  @AfterEach
  void stop() throws IOException {
    for (PartitionHost host : hosts) {
      host.close();
      host.release(ShardId.root(0));
    }
  }

  @Test
  void aBatchFindsTheLeaderAndCountsOnceThoughRepliesAreLost() throws Exception {
    network.dead.add("n0");
    group.leader = "n2";
    group.injectedReplies.addAll(
        List.of(new RaftReply.Unavailable("lost"), new RaftReply.Unavailable("lost")));
    assertThat(save("a", 5)).isEqualTo(new PartitionReply(Kind.DONE, 1, 5, 0, "n2"));
    assertThat(save("a", 6)).isEqualTo(new PartitionReply(Kind.CONFLICT, 1, 5, 0, "n2"));
    assertThat(outsider().pin(ShardId.root(0), TIMEOUT).orElseThrow().entries().getFirst())
        .returns(1L, Coverage.Entry::version)
        .returns(5L, Coverage.Entry::drops);
  }

  @Test
  void commandsThatWaitForALeaderShareTheirRoundsOfAttempts() throws Exception {
    network.dead.addAll(List.of("n0", "n1", "n2"));
    int writers = 30;
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      Callable<PartitionReply> write =
          () -> outsider().leaders().latestExpiry(0, Duration.ofSeconds(2));
      for (var reply : threads.invokeAll(Collections.nCopies(writers, write))) {
        assertThat(reply.get().kind()).isEqualTo(Kind.UNKNOWN);
      }
    }

    assertThat(network.sent)
        .filteredOn(new FakeNetwork.Sent("n3", "n0", "partition.submit")::equals)
        .hasSizeLessThan(2 * writers);
  }

  /// A node that has changed machines answers before it starts the replicas on its disk.
  @Test
  void aReplicaThatHasNotStartedIsNotReportedAsPurged() throws IOException {
    var point = new PurgePoint(0, 1, 1);
    hosts.getFirst().release(ShardId.root(0));

    assertThat(hosts.getFirst().purge(point)).contains("a replica that has not started");
    assertThat(outsider().purge(point)).isEmpty();
  }

  @Test
  void aPurgeWaitsForTheCheckpointsBeforeItsOwnAndForNoLaterOne() throws Exception {
    PartitionHost host = hosts.getFirst();
    var point = new PurgePoint(0, StorePurges.REMOVED_IN_LOG_ONLY, 0);
    save("a", 5);
    await().atMost(TIMEOUT).until(() -> host.purge(point), Optional.of("its checkpoint")::equals);
    group.checkpoint("n0", root.resolve("purged"));

    group.checkpoints = new Replica.Checkpoints(1, 1, true);
    assertThat(host.purge(point)).contains("an earlier checkpoint");
    group.checkpoints = new Replica.Checkpoints(1, 2, false);
    assertThat(host.purge(point)).contains("an earlier checkpoint");
    group.checkpoints = new Replica.Checkpoints(2, 4, true);
    assertThat(host.purge(point)).isEmpty();

    // Another purge may have more to delete, such as the parts of an unfinished batch.
    outsider().leaders().beginPurge(ShardId.root(0), TIMEOUT);
    await().atMost(TIMEOUT).until(() -> host.purge(point), Optional.of("its checkpoint")::equals);
    group.checkpoint("n0", root.resolve("purged-again"));
    group.checkpoints = new Replica.Checkpoints(4, 5, false);
    assertThat(host.purge(point)).contains("an earlier checkpoint");
  }

  @Test
  void aPausedLeaderIsLeftOnceAnotherIsElectedAndNoSooner() throws Exception {
    network.paused.add("n0");
    var saving = new FutureTask<>(() -> save("a", 5));
    Thread.startVirtualThread(saving);
    await().until(() -> sent(LeaderHints.WHO_LEADS) >= 4);
    assertThat(sent(LeaderForwarder.SUBMIT)).isEqualTo(1);
    group.leader = "n1";
    assertThat(saving.get()).isEqualTo(new PartitionReply(Kind.DONE, 1, 5, 0, "n1"));
  }

  @Test
  void aPausedNodeThatAnotherCallHasMetIsNotWaitedFor() throws Exception {
    network.paused.add("n0");
    group.leader = "n1";
    assertThat(exporters.get(3).digest(ShardId.root(0), 0, 0)).isPresent();
    assertThat(save("a", 5).version()).isEqualTo(1);
    assertThat(network.sent)
        .doesNotContain(new FakeNetwork.Sent("n3", "n0", LeaderForwarder.SUBMIT.name()));
  }

  @Test
  void twoReplicasPinWithNoLeaderAndThePinIsLoggedOnceThereIsOne() throws Exception {
    save("a", 5);
    network.paused.add("n0");
    group.uncommitted = 0;
    assertThat(outsider().pin(ShardId.root(0), TIMEOUT).orElseThrow().entries().getFirst())
        .returns(1L, Coverage.Entry::version)
        .returns(5L, Coverage.Entry::drops);
    assertThat(group.applied).hasSize(1);

    group.leader = "n1";
    await().until(() -> group.applied.contains(new PartitionCommand.Retain(ShardId.root(0), 1)));
  }

  @Test
  void withNoLeaderNothingIsConfirmed() throws Exception {
    network.dead.add("n0");
    Duration brief = Duration.ofMillis(200);
    assertThat(outsider().leaders().save(0, batch("a", 5), brief).kind()).isEqualTo(Kind.UNKNOWN);
    assertThat(hosts.get(1).pin(ShardId.root(0), brief)).isEmpty();
  }

  @Test
  void aNearlyFullDiskRefusesBatchesButNotPins() throws Exception {
    freeBytes.set(-1);
    assertThat(save("a", 5).text()).contains("nearly full");
    assertThat(outsider().pin(ShardId.root(0), TIMEOUT))
        .contains(Coverage.of(new Coverage.Entry(0, 0, 0)));
    freeBytes.set(1);
    assertThat(save("a", 5).kind()).isEqualTo(Kind.DONE);
  }

  @Test
  void pressureGoesBackToTheSenderOfABatchButAPinWaits() throws Exception {
    group.injectedReplies.addAll(List.of(new RaftReply.Overloaded(), new RaftReply.Overloaded()));
    assertThat(save("a", 5).kind()).isEqualTo(Kind.BUSY);
    assertThat(outsider().pin(ShardId.root(0), TIMEOUT)).isPresent();
  }

  @Test
  void aBatchThatMayHaveBeenSavedIsNeverCalledRefused() throws Exception {
    group.injectedReplies.addAll(
        List.of(new RaftReply.NotLeader(Optional.empty()), new RaftReply.Overloaded()));
    assertThat(save("a", 5)).isEqualTo(new PartitionReply(Kind.DONE, 1, 5, 0, "n0"));
  }

  @Test
  void aBatchThatALatePartCanStillCompleteHasAnUnknownOutcome() throws Exception {
    for (int other = 0; other < 4 * BatchPart.MAX_PER_BATCH; other++) {
      group.interleaved.add(firstOfTwoParts(batch("other-" + other, 1)));
    }
    Batch large = batch("large", 100_000);

    PartitionReply afterEviction = outsider().leaders().save(0, large, TIMEOUT);
    var leader = network.replicas(GroupId.of(0)).getFirst().endpoint();
    PartitionReply toLateRepeat =
        network
            .transportOf("n3")
            .call(leader, LeaderForwarder.SUBMIT, firstOfTwoParts(large), TIMEOUT);

    assertThat(toLateRepeat.drops()).isEqualTo(100_000);
    assertThat(afterEviction.kind()).isEqualTo(Kind.UNKNOWN);
  }

  private static byte[] firstOfTwoParts(Batch batch) {
    var part = new BatchPart(batch.key(), 0, 2);
    var block = ByteBuffer.wrap(batch.blocks().getFirst());
    return new PartitionCommand.Save(ShardId.root(0), part, 1, Optional.empty(), block).encode();
  }

  @Test
  void aBatchLargerThanAnEntryIsOneVersion() throws Exception {
    assertThat(save("large", 200_000))
        .isEqualTo(new PartitionReply(Kind.DONE, 1, 200_000, 0, "n0"));
    assertThat(save("large", 200_000))
        .isEqualTo(new PartitionReply(Kind.DONE, 1, 200_000, 0, "n0", true, List.of()));
    assertThat(save("large", 200_001).kind()).isEqualTo(Kind.CONFLICT);
    assertThat(hosts.get(2).read(ShardId.root(0), 1, PartitionSnapshot::entry).orElseThrow())
        .isEqualTo(outsider().pin(ShardId.root(0), TIMEOUT).orElseThrow().entries().getFirst())
        .returns(1L, Coverage.Entry::version)
        .returns(200_000L, Coverage.Entry::drops);
    assertThat(outsider().read(ShardId.root(0), 1, PartitionSnapshot::entry)).isEmpty();
  }

  @Test
  void aMalformedCommandIsRefusedAndStopsNoReplica() throws Exception {
    var part = new BatchPart(batch("a", 5).key(), 0, 1);
    byte[] command =
        new PartitionCommand.Save(
                ShardId.root(0), part, 1, Optional.empty(), ByteBuffer.allocate(30))
            .encode();
    var leader = network.replicas(GroupId.of(0)).getFirst().endpoint();
    PartitionReply reply =
        network.transportOf("n3").call(leader, LeaderForwarder.SUBMIT, command, TIMEOUT);
    assertThat(reply.kind()).isEqualTo(Kind.REFUSED);
    assertThat(save("a", 5).version()).isEqualTo(1);
  }

  @Test
  void aCommandAboveTheClustersFormatLevelReachesNoLog() throws Exception {
    network.setFormatLevel(FormatLevels.FIRST - 1);
    assertThat(save("a", 5).text()).contains("needs format level 1");
    var leader = network.replicas(GroupId.of(0)).getFirst().endpoint();
    byte[] pin = new PartitionCommand.Pin(ShardId.root(0)).encode();
    PartitionReply reply =
        network.transportOf("n3").call(leader, LeaderForwarder.SUBMIT, pin, TIMEOUT);
    assertThat(reply.kind()).isEqualTo(Kind.NOT_LEADER);

    network.setFormatLevel(FormatLevels.FIRST);
    assertThat(save("b", 5).version()).isEqualTo(1);
  }

  @Test
  void weightsReachNoLogBelowTheirFormatLevel() throws Exception {
    var builder = new Batch.Builder(Space.EUCLIDEAN_2);
    builder.add(Drops.weighted(drops(1), 2.5));
    Batch batch = builder.build("a");
    network.setFormatLevel(FormatLevels.FULLER_RECORDS);
    assertThat(outsider().leaders().save(0, batch, TIMEOUT).text())
        .contains("needs format level 5");
    assertThat(outsider().leaders().retract(0, batch, Optional.empty(), false, TIMEOUT).text())
        .contains("needs format level 6");

    network.setFormatLevel(FormatLevels.RELEASE_0_2);
    assertThat(outsider().leaders().save(0, batch, TIMEOUT).version()).isEqualTo(1);
  }

  @Test
  void theRulesOfNamedLoadsReachNoLogBelowTheirFormatLevel() throws Exception {
    var plain = new LoadManifest("a", 1, 1, "0".repeat(64), false);
    var late =
        new LoadManifest(
            "b",
            1,
            1,
            plain.sha256(),
            false,
            Optional.of(LoadPeriod.parse("2026-01-01..2026-01-02")),
            true);
    for (LoadManifest manifest : List.of(plain.withOnlyIfFirst(true), late)) {
      network.setFormatLevel(FormatLevels.RELEASE_0_3);
      assertThat(outsider().leaders().openLoad(0, manifest, TIMEOUT).text())
          .contains("needs format level 7");
      network.setFormatLevel(FormatLevels.RELEASE_0_4);
      assertThat(outsider().leaders().openLoad(0, manifest, TIMEOUT).loads()).hasSize(1);
    }
  }

  @Test
  void aCommittedEntryOfAnotherFormatIsNeverSkipped() throws Exception {
    byte[] later = new PartitionCommand.Pin(ShardId.root(0)).encode();
    later[0]++;
    try (var machine =
        new PartitionStateMachine(
            ShardId.root(0),
            Space.GEO,
            root,
            StoreSettings.DEFAULT,
            InstantSource.system(),
            _ -> {})) {
      assertThatThrownBy(() -> machine.apply(later)).isInstanceOf(UnknownFormatException.class);
    }
  }

  @Test
  void aDamagedReplicaReportsItselfAndAnotherAnswers() throws Exception {
    save("a", 20_000);
    try (var files = Files.walk(root.resolve("n0"));
        var run =
            new RandomAccessFile(
                files.filter(Files::isRegularFile).findAny().orElseThrow().toFile(), "rw")) {
      run.seek(1000);
      run.writeLong(0);
    }
    var page =
        (DropExporter.Outcome.Page)
            exporters.get(3).page(ShardId.root(0), 1, Optional.empty(), new double[0]);
    assertThat(page.places().bytes().mismatch(Segment.of(drops(20_000)).bytes())).isEqualTo(-1);
    assertThat(group.damaged).containsExactly("n0");
    assertThat(hosts.getFirst().read(ShardId.root(0), 1, PartitionSnapshot::entry)).isEmpty();
  }

  @Test
  void replicasThatHaveYetToReplayTheirLogsOfferNothingToRescue() throws Exception {
    group.checkpoint("n0", root.resolve("checkpoint"));
    save("a", 5);
    group.replaying.add("n0");
    assertThat(exporters.get(3).unconfirmedCut(ShardId.root(0)).orElseThrow().versionOf(0))
        .isEqualTo(1);

    group.replaying.addAll(List.of("n1", "n2"));
    group.putBack(root.resolve("checkpoint"));
    assertThat(exporters.get(3).unconfirmedCut(ShardId.root(0))).isEmpty();
  }

  @Test
  void butOneOfThemKeepsNoOtherFromBeingRescued() throws Exception {
    save("a", 5);
    group.replaying.add("n0");
    network.dead.add("n2");

    assertThat(exporters.get(3).unconfirmedCut(ShardId.root(0)).map(cut -> cut.versionOf(0)))
        .contains(1L);
  }

  @Test
  void aVersionIsGoneOnlyIfEveryReplicaSaysSo() throws Exception {
    save("a", 10_000);
    save("b", 10_000);
    assertThat(exporters.get(3).page(ShardId.root(0), 1, Optional.empty(), new double[0]))
        .isEqualTo(new DropExporter.Outcome.Gone());
    network.dead.add("n1");
    assertThat(exporters.get(3).page(ShardId.root(0), 1, Optional.empty(), new double[0]))
        .isEqualTo(new DropExporter.Outcome.Unavailable());
  }

  @Test
  void dryRunsAreCountedOutsideTheLog() throws Exception {
    save("a", 5);
    var all = new Polygon(List.of(Points.of(Space.EUCLIDEAN_2, 0, 0, 2, 0, 0, 2, 0, 0)));

    assertThat(
            outsider()
                .leaders()
                .erase(0, "e", List.of(all), true, ExpectedRevision.NONE, TIMEOUT)
                .drops())
        .isEqualTo(5);
    assertThat(
            outsider().leaders().retract(0, batch("a", 5), Optional.empty(), true, TIMEOUT).drops())
        .isEqualTo(5);

    assertThat(group.applied.stream().skip(1))
        .containsOnly(new PartitionCommand.Pin(ShardId.root(0)));
  }

  @Test
  void aLeaderWhoseHeapIsFullOfLoadsOpensNoNewOne() throws Exception {
    try (var machine =
        new PartitionStateMachine(
            ShardId.root(0),
            Space.EUCLIDEAN_2,
            root.resolve("full"),
            StoreSettings.DEFAULT,
            InstantSource.system(),
            _ -> {})) {
      group.leader = "full";
      Replica replica = group.join("full", machine, root.resolve("empty"));
      var hasRoom = new AtomicBoolean(true);
      var leader =
          new HostedPartition(
              machine,
              replica,
              freeBytes::get,
              new WriteQueue(),
              hasRoom::get,
              new BegunLoads(() -> 1),
              new ErasureFence(),
              () -> FormatLevels.RELEASE_0_4);
      var known =
          new LoadCommand.OpenLoad(
              ShardId.root(0), new LoadManifest("a", 1, 1, "0".repeat(64), false));
      var other =
          new LoadCommand.OpenLoad(
              ShardId.root(0), new LoadManifest("b", 1, 1, "0".repeat(64), false));
      assertThat(leader.submit(known, known.encode(), TIMEOUT).kind()).isEqualTo(Kind.DONE);
      hasRoom.set(false);

      assertThat(leader.submit(other, other.encode(), TIMEOUT).kind()).isEqualTo(Kind.REJECTED);
      assertThat(leader.submit(known, known.encode(), TIMEOUT).kind()).isEqualTo(Kind.DONE);
    }
  }

  @Test
  void theEntriesOfLoadsAreStrict() throws Exception {

    outsider().leaders().closeLoad(0, "a", ExpectedRevision.NONE, TIMEOUT);

    var close = new LoadCommand.CloseLoad(ShardId.root(0), "a");
    assertThat(group.applied)
        .containsExactly(
            new LoadCommand.AtRevision(ExpectedRevision.NONE, new PartitionCommand.Strict(close)));
  }

  /// The first body is no CSV, so a route that had taken it into memory would answer 400.
  @Test
  void aBatchForAPartitionWithNoLeaderWaitsUnreadUntilThereIsOne() throws Exception {
    group.leader = "n3";
    assertThat(outsider().leaders().save(0, batch("a", 1), Duration.ofMillis(100)).kind())
        .isEqualTo(Kind.UNKNOWN);
    var routes =
        new PartitionRoutes(
            network.topologyOf("n3"),
            outsider().leaders(),
            exporters.get(3),
            _ -> "",
            List.of(),
            Optional::empty);
    try (var node = new RouteFixture(routes::addTo)) {
      var refused = node.putCsv("/v1/partitions/0/batches/b", "?".repeat(1 << 20)).join();
      assertThat(refused.statusCode()).isEqualTo(503);

      var waiting = node.putCsv("/v1/partitions/0/batches/b", "x,y\n1,2\n");
      group.leader = "n1";
      assertThat(waiting.join().statusCode()).isEqualTo(200);
    }
  }

  @Test
  void aSavedBatchKeepsItsAnswerOutsideALaterAreaInAFormThatEarlierReleasesRefused()
      throws IOException {
    String multipoint =
        "geometry\n010400000001000000" + "0101000000" + "0000000000002440".repeat(2) + "\n";
    String path = "/v1/partitions/0/batches/";
    try (var before = new RouteFixture(routesAllowing()::addTo);
        var after = new RouteFixture(routesAllowing(Polygon.rectangle(0, 0, 1, 1))::addTo)) {
      assertThat(before.putCsv(path + "a", multipoint).join().statusCode()).isEqualTo(200);

      assertThat(after.putCsv(path + "a", multipoint).join().statusCode()).isEqualTo(200);
      assertThat(after.putCsv(path + "b", multipoint).join().body()).contains("allowed area");
    }
  }

  @Test
  void aBatchNamesItsOffsetsOnlyFromFormatLevel8AndLearnsOfAnOverlapOutsideALaterArea()
      throws IOException {
    String path = "/v1/partitions/0/batches/a?firstOffset=%s&lastOffset=%s";
    String row = "x,y\n5,5\n";
    try (var before = new RouteFixture(routesAllowing()::addTo);
        var after = new RouteFixture(routesAllowing(Polygon.rectangle(0, 0, 1, 1))::addTo)) {
      network.setFormatLevel(FormatLevels.RELEASE_0_4);
      assertThat(before.putCsv(path.formatted(502, 504), row).join().body())
          .contains("needs format level 8");
      network.setFormatLevel(FormatLevels.RELEASE_0_5);
      assertThat(
              before
                  .putCsv(path.formatted(502, 504) + "&onlyIfSaved=true", row)
                  .join()
                  .statusCode())
          .isEqualTo(404);
      assertThat(group.applied).noneMatch(it -> it.unwrapped() instanceof PartitionCommand.Save);
      assertThat(before.putCsv(path.formatted(502, 504), row).join().statusCode()).isEqualTo(200);

      assertThat(after.putCsv(path.formatted(504, 509), row).join().body())
          .containsIgnoringWhitespaces("\"firstOffset\":502", "\"lastOffset\":504", "\"drops\":1");
      assertThat(after.putCsv(path.formatted(505, 509), row).join().statusCode()).isEqualTo(400);
    }
  }

  private PartitionRoutes routesAllowing(Polygon... area) {
    return new PartitionRoutes(
        network.topologyOf("n3"),
        outsider().leaders(),
        exporters.get(3),
        _ -> "",
        List.of(area),
        Optional::empty);
  }

  @Test
  void noMonthExpiresByHandUntilEveryNodeKeepsThatFromTheBackups() throws Exception {
    var leaders = outsider().leaders();
    var batches =
        new PartitionRoutes(
            network.topologyOf("n3"),
            leaders,
            exporters.get(3),
            _ -> "",
            List.of(),
            Optional::empty);
    try (var node =
        new RouteFixture(new ExpiryRoutes(leaders, batches, InstantSource.system())::addTo)) {
      String path = "/v1/partitions/0/expiries/2020-01";
      network.setFormatLevel(FormatLevels.RELEASE_0_3);
      assertThat(node.putCsv(path, "").join().body()).contains("Finish the upgrade");
      assertThat(node.putCsv(path + "?dryRun=true", "").join().statusCode()).isEqualTo(200);

      network.setFormatLevel(FormatLevels.RELEASE_0_4);
      assertThat(node.putCsv(path, "").join().statusCode()).isEqualTo(200);
    }
  }

  /// A node of the earlier release has made it, and its reply was lost.
  @Test
  void anExpiryThatWasMadeKeepsItsAnswerInMidUpgrade() throws Exception {
    var leaders = outsider().leaders();
    var batches =
        new PartitionRoutes(
            network.topologyOf("n3"),
            leaders,
            exporters.get(3),
            _ -> "",
            List.of(),
            Optional::empty);
    try (var node =
        new RouteFixture(new ExpiryRoutes(leaders, batches, InstantSource.system())::addTo)) {
      String expiries = "/v1/partitions/0/expiries/";
      network.setFormatLevel(FormatLevels.RELEASE_0_3);
      long version = leaders.expire(0, YearMonth.of(2020, 1), false, TIMEOUT).version();

      assertThat(node.putCsv(expiries + "2020-01", "").join().body())
          .containsIgnoringWhitespaces("\"version\":" + version);
      assertThat(node.putCsv(expiries + "2020-02", "").join().statusCode()).isEqualTo(409);
    }
  }

  /// The first search for the leader is lost on its way, as when a link has only just come back.
  @Test
  void aStuckSearchForTheLeaderKeepsNoOtherBatchWaiting() throws Exception {
    var loseNext = new AtomicBoolean();
    var testEnded = new CompletableFuture<Boolean>();
    RpcTransport usual = network.transportOf("n3");
    var lossy =
        new RpcTransport() {
          @Override
          public byte[] send(RpcEndpoint to, String method, byte[] request, Duration timeout)
              throws RpcException {
            if (method.equals(LeaderForwarder.SUBMIT.name()) && loseNext.getAndSet(false)) {
              var _ = testEnded.join();
            }
            return usual.send(to, method, request, timeout);
          }

          @Override
          public void handle(String method, Handler<byte[], byte[]> handler) {}
        };
    var peers =
        new Peers(
            "n3",
            lossy,
            id -> network.member(id).map(Member::endpoint),
            () -> {},
            System::nanoTime);
    var forwarder = new LeaderForwarder(network.topologyOf("n3"), peers, _ -> Optional.empty());
    var probe = new PartitionCommand.Pin(ShardId.root(0));
    group.leader = "n3";
    assertThat(forwarder.submit(probe, Timeouts.after(Duration.ofMillis(100))).kind())
        .isEqualTo(Kind.UNKNOWN);
    group.leader = "n0";
    await().until(() -> network.underWay.get() == 0);
    loseNext.set(true);
    var first =
        new FutureTask<>(() -> forwarder.awaitLeader(probe, Timeouts.after(Duration.ofHours(1))));
    Thread.startVirtualThread(first);
    await().untilFalse(loseNext);

    try {
      assertThat(forwarder.awaitLeader(probe, Timeouts.after(Duration.ofSeconds(30)))).isTrue();
    } finally {
      testEnded.complete(true);
      var _ = first.get();
    }
  }

  /// Each call is given up, and does not run to its timeout.
  @Test
  void aReadDoesNotWaitOutFrozenReplicas() throws Exception {
    save("a", 5);
    var timedOut = new AtomicLong();
    RpcTransport usual = network.transportOf("n3");
    var watched =
        new RpcTransport() {
          @Override
          public byte[] send(RpcEndpoint to, String method, byte[] request, Duration timeout)
              throws RpcException {
            boolean isRead = method.startsWith("partition.");
            try {
              return usual.send(to, method, request, isRead ? timeout.multipliedBy(5) : timeout);
            } catch (RpcException failure) {
              timedOut.addAndGet(isRead && !Thread.currentThread().isInterrupted() ? 1 : 0);
              throw failure;
            }
          }

          @Override
          public void handle(String method, Handler<byte[], byte[]> handler) {}
        };
    var peers =
        new Peers(
            "n3",
            watched,
            id -> network.member(id).map(Member::endpoint),
            () -> {},
            System::nanoTime);
    var exporter = new DropExporter(network.topologyOf("n3"), peers, outsider());
    network.paused.addAll(List.of("n0", "n1"));

    assertThat(exporter.page(ShardId.root(0), 1, Optional.empty(), new double[0]))
        .isInstanceOf(DropExporter.Outcome.Page.class);
    network.paused.add("n2");
    assertThat(exporter.digest(ShardId.root(0), 1, 1)).isEmpty();
    assertThat(exporter.receipts(ShardId.root(0), 1, Optional.empty())).isEmpty();

    assertThat(timedOut).hasValue(0);
  }

  @Test
  void aReadDoesNotWaitOutAReplicaThatAnswersOnlyPings() throws Exception {
    save("a", 5);
    var timedOut = new AtomicLong();
    DropExporter exporter = exporterWithStuckReads(Set.of("n0", "n1"), TIMEOUT, timedOut);

    assertThat(exporter.page(ShardId.root(0), 1, Optional.empty(), new double[0]))
        .isInstanceOf(DropExporter.Outcome.Page.class);
    assertThat(exporter.digest(ShardId.root(0), 1, 1)).isPresent();
    assertThat(exporter.receipts(ShardId.root(0), 1, Optional.empty())).isPresent();

    assertThat(timedOut).hasValue(0);
  }

  @Test
  void aReadDoesNotWaitOutThreeReplicasThatAnswerOnlyPings() throws Exception {
    save("a", 5);
    var timedOut = new AtomicLong();
    DropExporter exporter =
        exporterWithStuckReads(Set.of("n0", "n1", "n2"), Timeouts.SLOW_CALL, timedOut);

    assertThat(exporter.page(ShardId.root(0), 1, Optional.empty(), new double[0]))
        .isEqualTo(new DropExporter.Outcome.Silent());

    KnownBug.expectFailure(
        "IC5",
        "AtomicLong(3)",
        () -> assertThat(timedOut).as("calls that ran to their timeout").hasValue(0));
  }

  /// An unavailable version is followed by a pin, which would wait as long again.
  @Test
  void aReadThatHasWaitedOutOneReplicaEndsAsSilent() throws Exception {
    save("a", 5);
    DropExporter exporter =
        exporterWithStuckReads(Set.of("n0"), Timing.CLIENT_READ, new AtomicLong());

    assertThat(exporter.page(ShardId.root(0), 2, Optional.empty(), new double[0]))
        .isEqualTo(new DropExporter.Outcome.Silent());
  }

  /// The stuck nodes answer every ping at once, and let each read time out.
  private DropExporter exporterWithStuckReads(
      Set<String> stuck, Duration timeoutOfReads, AtomicLong timedOut) {
    RpcTransport usual = network.transportOf("n3");
    var transport =
        new RpcTransport() {
          @Override
          public byte[] send(RpcEndpoint to, String method, byte[] request, Duration timeout)
              throws RpcException {
            if (!method.startsWith("partition.")) {
              return request;
            }
            if (!stuck.contains(to.node())) {
              return usual.send(to, method, request, TIMEOUT);
            }
            try {
              Thread.sleep(timeoutOfReads);
              timedOut.incrementAndGet();
            } catch (InterruptedException _) {
              Thread.currentThread().interrupt();
            }
            throw new RpcException(RpcException.Kind.NO_REPLY, "no reply");
          }

          @Override
          public void handle(String method, Handler<byte[], byte[]> handler) {}
        };
    var peers =
        new Peers(
            "n3", transport, id -> network.member(id).map(Member::endpoint), () -> {}, () -> 0);
    return new DropExporter(network.topologyOf("n3"), peers, outsider());
  }

  private PartitionHost outsider() {
    return hosts.get(3);
  }

  private PartitionReply save(String id, int drops) throws InterruptedException {
    return outsider().leaders().save(0, batch(id, drops), TIMEOUT);
  }

  private long sent(RpcMethod<?, ?> method) {
    return network.sent.stream().filter(call -> call.method().equals(method.name())).count();
  }

  private static Batch batch(String id, int drops) {
    var batch = new Batch.Builder(Space.EUCLIDEAN_2);
    batch.add(Drops.of(drops(drops)));
    return batch.build(id);
  }

  private static Points drops(int count) {
    return new Points(Space.EUCLIDEAN_2, new SplittableRandom(count).doubles(2L * count).toArray());
  }
}
