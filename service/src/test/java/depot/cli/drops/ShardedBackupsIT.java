package depot.cli.drops;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import depot.cli.CommandRun;
import depot.client.ApiRequest;
import depot.client.ClusterConnection;
import depot.client.LoadClient;
import depot.client.PartitionClient;
import depot.cluster.TestCluster;
import depot.formats.DropCsv;
import depot.formats.PlanFiles;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.load.Load;
import depot.load.LoadManifest;
import depot.raft.TestGroup;
import depot.store.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/// Backups of both kinds, of a partition whose shards split at 64 kB.
@Execution(ExecutionMode.CONCURRENT)
class ShardedBackupsIT {
  private static final int ROWS = 500;
  private static final int LOAD_BATCHES = 12;
  private static final Points PRIVATE = Points.of(Space.GEO, 1.5, 1.5);

  enum Kind {
    STORE,
    FILES
  }

  @TempDir private Path directory;

  @ParameterizedTest
  @EnumSource
  void everyIdCountsOnceAfterARestoreThoughShardsSplitAndNodesDie(Kind kind) throws Exception {
    Path file = Files.write(directory.resolve("0.csv"), DropCsv.write(rows("file", 3_000)));
    try (var cluster = up(4);
        var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      var sent = new AtomicInteger(40);
      try (ClusterConnection connection = cluster.connect()) {
        var loads = new LoadClient(connection);
        sendLoad(loads, "whole", LOAD_BATCHES / 2);
        send(connection, 0, sent.get());
        awaitFirstSplit(cluster);
        sendLoad(loads, "whole", LOAD_BATCHES);
        sendLoad(loads, "open", LOAD_BATCHES / 2);
        sendLoad(loads, "closed", LOAD_BATCHES / 2);
        loads.close(0, "closed");
        depot(cluster, "ingest", file, "--load=file").exits(0);
        sendPrivate(connection, "early");
        assertThat(erase(cluster).out()).contains("8 drops");
      }

      int acknowledged = sent.get();
      var sending = new AtomicBoolean(true);
      Future<?> sender =
          threads.submit(() -> {
            try (ClusterConnection connection = cluster.connect()) {
              while (sending.get() && sent.get() < 400) {
                send(connection, sent.get(), sent.incrementAndGet());
              }
            }
            return sent;
          });
      try {
        Future<CommandRun> backup = threads.submit(() -> backUp(cluster, kind));
        cluster.kill("node-03");
        backup.get().exits(0);
      } finally {
        sending.set(false);
      }
      sender.get();

      loseEverything(cluster);
      Future<CommandRun> restore = threads.submit(() -> restore(cluster, kind));
      awaitShards(cluster, 3);
      // These come while the shards are installed, and wait for all of them.
      Future<?> early =
          threads.submit(() -> {
            await()
                .atMost(TestCluster.TIMEOUT)
                .ignoreExceptionsInstanceOf(IOException.class)
                .until(() -> {
                  try (ClusterConnection connection = cluster.connect()) {
                    send(connection, 0, acknowledged);
                    return true;
                  }
                });
          });
      cluster.kill("node-02");
      var _ = restore.get();
      restore(cluster, kind).exits(0);
      early.get();
      cluster.upAgain();
      cluster.awaitHealthy();

      long inLoads = 2L * LOAD_BATCHES * ROWS + 3_000;
      assertThat(plannedDrops(cluster))
          .isGreaterThanOrEqualTo(inLoads + (long) acknowledged * ROWS);
      try (ClusterConnection connection = cluster.connect()) {
        var loads = new LoadClient(connection);
        assertThat(List.of("whole", "open", "closed"))
            .map(id -> loads.find(0, id).map(it -> it.state() + " " + it.savedRows()).orElseThrow())
            .containsExactly("complete 6000", "open 3000", "complete 3000");
        send(connection, 0, sent.get());
        sendLoad(loads, "whole", LOAD_BATCHES);
        sendLoad(loads, "open", LOAD_BATCHES);
        assertThat(loads.find(0, "open").orElseThrow().isOpen()).isFalse();
        sendPrivate(connection, "early");
        sendPrivate(connection, "late");
      }
      assertThat(depot(cluster, "ingest", file, "--load=file").exits(0).out())
          .contains("No row was new");
      depot(cluster, "retract", file, "--load=file").exits(0);
      depot(cluster, "erase", "--within", area(), "--id=first");

      assertThat(plannedDrops(cluster))
          .isEqualTo(((long) sent.get() + 5 * LOAD_BATCHES / 2) * ROWS + 8);
      depot(cluster, "verify", directory.resolve("plan")).exits(0);
    }
  }

  @Test
  void removalsAndPurgesReachStoredShardsOfAnotherHistory() throws IOException {
    try (var cluster = up(1, "--single-copy")) {
      try (ClusterConnection connection = cluster.connect()) {
        send(connection, 0, 2);
        backUp(cluster, Kind.STORE).exits(0);
        send(connection, 2, 40);
        awaitFirstSplit(cluster);
        sendPrivate(connection, "early");
        assertThat(plannedDrops(cluster)).isEqualTo(40 * ROWS + 8);
        backUp(cluster, Kind.STORE).exits(0);
      }

      loseEverything(cluster);
      depot(cluster, "backups", "restore", "--id=1", "--take-over").exits(0);
      try (ClusterConnection connection = cluster.connect()) {
        // In the other order, so that they reach other shards.
        sendPrivate(connection, "early");
        for (int batch = 39; batch > 2; batch--) {
          send(connection, batch, batch + 1);
        }
        assertThat(depot(cluster, "erase", "--within", area(), "--id=first").exits(1).err())
            .contains("backup 2 has batches in partition 0");
        send(connection, 2, 3);
      }
      erase(cluster);

      loseEverything(cluster);
      depot(cluster, "backups", "restore", "--id=2", "--take-over").exits(0);
      // Its plan may have versions that this history lacks.
      depot(cluster, "admin", "accept-loss", "--accept-risk").exits(0);
      try (ClusterConnection connection = cluster.connect()) {
        send(connection, 0, 40);
      }
      assertThat(plannedDrops(cluster)).isEqualTo(40 * ROWS);

      depot(cluster, "purge").exits(0);
      loseEverything(cluster);
      restore(cluster, Kind.STORE).exits(0);
      assertThat(plannedDrops(cluster)).isEqualTo(40 * ROWS);
    }
  }

  @Test
  void aRemovalOverHttpFromALeafIsStoredByTheSchedule() throws IOException {
    try (var cluster = up(1, "--single-copy");
        ClusterConnection connection = cluster.connect()) {
      cluster.split(0, 2);
      send(connection, 0, 2);
      backUp(cluster, Kind.STORE).exits(0);

      String rows = new String(DropCsv.write(rows("batch-1", ROWS)), UTF_8);
      assertThat(
              cluster
                  .send(
                      "node-00",
                      "POST",
                      "/v1/partitions/0/batches/batch-1/retract",
                      rows,
                      "Content-Type",
                      "text/csv")
                  .statusCode())
          .isEqualTo(200);

      await()
          .atMost(TestCluster.TIMEOUT)
          .untilAsserted(() ->
              assertThat(cluster.send("node-00", "GET", "/v1/admin/backups", "").body())
                  .contains("\"drops\":" + ROWS + ","));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aBackupShowsThatEveryDiskHasGoneBack(boolean toBeforeTheSplit) throws IOException {
    Path old = directory.resolve("old");
    try (var cluster = up(1, "--single-copy")) {
      if (!toBeforeTheSplit) {
        cluster.split(0, 2);
      }
      try (ClusterConnection connection = cluster.connect()) {
        send(connection, 0, 1);
      }
      cluster.killAll();
      Path disk = Path.of(cluster.node("node-00").dir());
      TestGroup.copyTree(disk, old);
      cluster.upAgain();
      cluster.split(0, 2);
      try (ClusterConnection connection = cluster.connect()) {
        send(connection, 1, 6);
      }
      backUp(cluster, Kind.STORE).exits(0);
      cluster.killAll();
      cluster.wipe("node-00");
      TestGroup.copyTree(old, disk);
      cluster.upAgain();

      assertThat(backUp(cluster, Kind.STORE).exits(1).err()).contains("accept-loss");
      depot(cluster, "admin", "accept-loss", "--accept-risk").exits(0);
      try (ClusterConnection connection = cluster.connect()) {
        send(connection, 0, 6);
      }
      assertThat(backUp(cluster, Kind.STORE).exits(0).out()).contains("Backup 2 has 3,000 drops");
      assertThat(plannedDrops(cluster)).isEqualTo(6 * ROWS);
    }
  }

  @Test
  void anAbandonedRestoreLeavesEveryShardEmpty() throws Exception {
    try (var cluster = up(1, "--single-copy")) {
      try (ClusterConnection connection = cluster.connect()) {
        send(connection, 0, 2);
        cluster.split(0, 4);
        send(connection, 2, 10);
      }
      backUp(cluster, Kind.FILES).exits(0);
      loseEverything(cluster);

      Path backup = directory.resolve("backup");
      BackupManifest manifest = BackupManifest.read(backup);
      BackupManifest.Part part = manifest.partitions().getFirst();
      var files = new BackupPartition(backup, part, manifest.requireIntact(backup, part));
      try (ClusterConnection connection = cluster.connect()) {
        var restores = new RestoreClient(connection);
        restores.begin(List.of(0));
        Load restore = restores.open(0, part.load());
        restores.openShards(restore, files.tree());
        files.sendImages(
            directory,
            _ -> {},
            shard ->
                chunk -> shard == 6 ? chunk.fileBytes() : restores.stage(restore, shard, chunk));
        assertThatThrownBy(() -> restores.install(restore))
            .hasMessageContaining("have not arrived");
        assertThat(cluster.status().drops()).isZero();

        depot(cluster, "admin", "abandon-restore", "--accept-risk").exits(0);

        restores.openShards(restore, files.tree());
        files.sendImages(
            directory, _ -> {}, shard -> chunk -> restores.stage(restore, shard, chunk));
        assertThatThrownBy(() -> restores.install(restore)).hasMessageContaining("was abandoned");
        depot(cluster, "admin", "accept-loss", "--accept-risk").exits(0);
        assertThat(cluster.status().drops()).isZero();
        send(connection, 0, 5);
        cluster.split(0, 4);
        send(connection, 0, 10);
      }
      assertThat(plannedDrops(cluster)).isEqualTo(10 * ROWS);
    }
  }

  /// The backup of release 0.3.0 follows the links, and would take shard 0's ids for all. That of
  /// 0.4.0 reads a cut, and names no shard for shard 0's ids.
  @Test
  void onlyABackupThatKnowsOfShardsCanCopyASplitPartition() throws IOException {
    try (var cluster = up(1, "--single-copy");
        ClusterConnection connection = cluster.connect()) {
      var loads = new LoadClient(connection);
      send(connection, 0, 1);
      byte[] ids = loads.receipts(0, 1, "");
      cluster.split(0, 2);
      send(connection, 1, 2);
      ApiRequest link =
          ApiRequest.get("/v1/partitions/0/drops?from=1").withHeader("Prefer", "rescue");

      assertThat(loads.receipts(0, 1, "")).isNotEmpty().isEqualTo(ids);
      assertThat(new String(connection.send(link).body(), UTF_8).lines()).hasSize(1 + ROWS);
      assertThatThrownBy(
              () -> connection.send(link.withHeader("Accept", PartitionClient.SEGMENT_MEDIA_TYPE)))
          .hasMessageContaining("has split");
    }
  }

  private TestCluster up(int nodes, String... more) throws IOException {
    Path store = Files.createDirectory(directory.resolve("store"));
    var options = new ArrayList<>(List.of(more));
    options.addAll(
        List.of("--split-at=64kB", "--", "--backup-store=" + store, "--backup-every-hours=0"));
    return TestCluster.up(directory.resolve("cluster"), nodes, 1, options.toArray(String[]::new));
  }

  private CommandRun backUp(TestCluster cluster, Kind kind) {
    return switch (kind) {
      case STORE -> depot(cluster, "backups", "take");
      case FILES -> depot(cluster, "backup", "--out", directory.resolve("backup"));
    };
  }

  private CommandRun restore(TestCluster cluster, Kind kind) {
    return switch (kind) {
      case STORE -> depot(cluster, "backups", "restore", "--take-over");
      case FILES -> depot(cluster, "restore", directory.resolve("backup"), "--resume");
    };
  }

  private CommandRun erase(TestCluster cluster) throws IOException {
    return depot(cluster, "erase", "--within", area(), "--id=first").exits(0);
  }

  private Path area() throws IOException {
    return Files.writeString(
        directory.resolve("area.geojson"),
        "{\"type\":\"Polygon\",\"coordinates\":[[[1,1],[2,1],[2,2],[1,2],[1,1]]]}");
  }

  private static Points rows(String id, int count) {
    return Points.of(
        Space.GEO, new SplittableRandom(id.hashCode()).doubles(2L * count, 10, 60).toArray());
  }

  private static void send(ClusterConnection connection, int from, int to) throws IOException {
    for (int batch = from; batch < to; batch++) {
      new PartitionClient(connection).save(0, "batch-" + batch, rows("batch-" + batch, ROWS));
    }
  }

  /// Eight drops, under ids that spread them over the shards.
  private static void sendPrivate(ClusterConnection connection, String name) throws IOException {
    for (int batch = 0; batch < 8; batch++) {
      new PartitionClient(connection).save(0, name + batch, PRIVATE);
    }
  }

  private static void sendLoad(LoadClient loads, String id, int batches) throws IOException {
    loads.open(
        0,
        new LoadManifest(
            id, (long) LOAD_BATCHES * ROWS, ROWS, "%064x".formatted(id.hashCode()), false));
    for (int index = 0; index < batches; index++) {
      loads.save(0, id, index, rows(id + index, ROWS));
    }
  }

  /// The status lists children that are still opening, and their parent takes the batches until it
  /// is sealed. The split has begun by itself, so the command only waits for that.
  private static void awaitFirstSplit(TestCluster cluster) throws IOException {
    awaitShards(cluster, 3);
    cluster.split(0, 2);
  }

  private static void awaitShards(TestCluster cluster, int count) {
    cluster.awaitStatus(status ->
        assertThat(status.partitions().getFirst().raftGroups()).hasSizeGreaterThanOrEqualTo(count));
  }

  private long plannedDrops(TestCluster cluster) throws IOException {
    Path out = directory.resolve("plan");
    DurableFiles.deleteTree(out);
    CommandRun.ask("plan", "-k=2", "--seconds=0", "--out", out, "--url", cluster.url()).exits(0);
    return PlanFiles.read(out).coverage().drops();
  }

  private static void loseEverything(TestCluster cluster) throws IOException {
    cluster.killAll();
    for (String node : cluster.nodes()) {
      cluster.wipe(node);
      cluster.start(node);
    }
    cluster.init();
    cluster.upAgain();
    cluster.awaitHealthy();
  }

  private static CommandRun depot(TestCluster cluster, Object... arguments) {
    return CommandRun.depot(
        Stream.concat(Stream.of(arguments), Stream.of("--url", cluster.url())).toArray());
  }
}
