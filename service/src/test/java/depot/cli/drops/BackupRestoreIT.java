package depot.cli.drops;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import depot.cli.CommandRun;
import depot.client.ClusterConnection;
import depot.client.LoadClient;
import depot.client.PartitionClient;
import depot.client.PlanClient;
import depot.client.RowHasher;
import depot.cluster.TestCluster;
import depot.formats.DropCsv;
import depot.formats.PlanFiles;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.load.Load;
import depot.load.LoadManifest;
import depot.plan.Coverage;
import depot.plan.OpenLoad;
import depot.plan.Question;
import depot.store.RestoreId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Execution(ExecutionMode.CONCURRENT)
class BackupRestoreIT {
  /// More than one page, and than one batch.
  private static final Points MANY =
      Points.of(Space.GEO, new SplittableRandom(1).doubles(140_000, -90, 90).toArray());

  private static final Points REPEATED = Points.of(Space.GEO, 1e-7, -179.5, 40.7128, -74.006);

  @TempDir private Path directory;

  @Test
  void aNewClusterGetsExactlyTheDropsOfTheOld() throws IOException {
    Path backup = directory.resolve("backup");
    try (var old = TestCluster.up(directory.resolve("old"), 1, 3, "--single-copy");
        ClusterConnection connection = old.connect()) {
      var client = new PartitionClient(connection);
      client.save(0, "many", MANY);
      client.save(2, "once", REPEATED);
      client.save(2, "twice", REPEATED);
      CommandRun.depot("backup", "--url", old.url(), "--out", backup).exits(0);
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(backup)))
          .isEqualTo("rwx------");
      CommandRun.depot("ingest", BackupManifest.fileOf(backup, 2), "--url", old.url())
          .complains("depot restore");
      CommandRun.depot("backup", "--url", old.url(), "--out", backup).complains("not empty");
      CommandRun.depot("restore", backup, "--url", old.url()).complains("has drops already");
      CommandRun.depot("restore", backup, "--url", old.url(), "--resume")
          .complains("nothing to resume");
      assertThat(old.status().partitions())
          .map(group -> group.version().orElseThrow())
          .containsExactly(1L, 0L, 2L);
    }
    assertThat(BackupManifest.read(backup).partitions())
        .extracting(BackupManifest.Part::version)
        .containsExactly(1L, 0L, 2L);

    try (var fresh = TestCluster.up(directory.resolve("new"), 1, 3, "--single-copy")) {
      Path last = BackupManifest.fileOf(backup, 2);
      String intact = Files.readString(last);
      Files.writeString(last, intact.replace("40.7", "41.7"));
      CommandRun.depot("restore", backup, "--url", fresh.url()).complains("2.csv has changed");
      Files.writeString(last, intact);
      CommandRun.depot("restore", directory, "--url", fresh.url())
          .complains("backup.json", "no such file");

      CommandRun.depot("restore", backup, "--url", fresh.url()).exits(0);
      CommandRun.depot("restore", backup, "--url", fresh.url(), "--resume").exits(0);

      Path again = directory.resolve("again");
      CommandRun.depot("backup", "--url", fresh.url(), "--out", again).exits(0);
      assertThat(rows(again, 0)).isEqualTo(rows(MANY));
      assertThat(rows(again, 1)).isEmpty();
      assertThat(rows(again, 2)).isEqualTo(rows(REPEATED.concat(REPEATED)));

      Path out = directory.resolve("plan");
      CommandRun.ask("plan", "--url", fresh.url(), "-k=2", "--seconds=0", "--out", out).exits(0);
      assertThat(PlanFiles.read(out).id()).as("above the old cluster's").isGreaterThan(1L << 34);
      assertThat(PlanFiles.read(out).labels()).allMatch(site -> site.id() > 1L << 41);
    }
  }

  @Test
  void thereIsNothingToResumeBesideDropsInAPartitionThatTheBackupHasEmpty() throws IOException {
    Path backup = directory.resolve("backup");
    try (var old = TestCluster.up(directory.resolve("old"), 1, 2, "--single-copy");
        ClusterConnection connection = old.connect()) {
      new PartitionClient(connection).save(0, "batch", REPEATED);
      CommandRun.depot("backup", "--url", old.url(), "--out", backup).exits(0);
    }
    try (var other = TestCluster.up(directory.resolve("other"), 1, 2, "--single-copy");
        ClusterConnection connection = other.connect()) {
      new PartitionClient(connection).save(1, "batch", REPEATED);

      CommandRun.depot("restore", backup, "--url", other.url(), "--resume")
          .complains("partition 1", "nothing to resume");
      assertThat(other.status().drops()).isEqualTo(REPEATED.size());

      // A restore that has begun holds nothing back in partition 1, and must be able to end.
      var restores = new RestoreClient(connection);
      restores.begin(List.of(0));
      restores.open(0, BackupManifest.read(backup).partitions().getFirst().load());
      CommandRun.depot("restore", backup, "--url", other.url(), "--resume").exits(0);
    }
  }

  @Test
  void whateverIsSentAgainAfterARestoreCountsOnce() throws IOException {
    Path file = Files.write(directory.resolve("0.csv"), DropCsv.write(MANY));
    var hasher = new RowHasher();
    hasher.add(REPEATED);
    var halfSaved = new LoadManifest("half", 2, 1, hasher.finish(), false);
    Path backup = directory.resolve("backup");
    try (var old = TestCluster.up(directory.resolve("old"), 1, 1, "--single-copy");
        ClusterConnection connection = old.connect()) {
      new PartitionClient(connection).save(0, "batch", REPEATED);
      CommandRun.depot("ingest", file, "--url", old.url()).exits(0);
      var loads = new LoadClient(connection);
      loads.open(0, halfSaved);
      loads.save(0, "half", 1, REPEATED.select(1));
      CommandRun.depot("backup", "--url", old.url(), "--out", backup).exits(0);
    }

    // The second round restores a backup of a cluster that was itself restored.
    for (int round = 0; round < 2; round++) {
      try (var fresh = TestCluster.up(directory.resolve("new" + round), 1, 1, "--single-copy");
          ClusterConnection connection = fresh.connect()) {
        CommandRun.depot("restore", backup, "--url", fresh.url()).exits(0);
        backup = directory.resolve("backup" + round);
        CommandRun.depot("backup", "--url", fresh.url(), "--out", backup).exits(0);
        assertThat(plan(fresh).openLoads()).containsExactly(new OpenLoad(0, "half", 2, 1));

        var client = new PartitionClient(connection);
        assertThat(client.save(0, "batch", REPEATED).drops()).isEqualTo(2);
        assertThatThrownBy(() -> client.save(0, "batch", MANY)).hasMessageContaining("HTTP 409");
        assertThat(CommandRun.depot("ingest", file, "--url", fresh.url()).exits(1).err())
            .contains("saved already");
        Path half = Files.write(directory.resolve("half.csv"), DropCsv.write(REPEATED));
        assertThat(
                CommandRun.depot(
                        "ingest", half, "--partition=0", "--load=half", "--url", fresh.url())
                    .exits(0)
                    .out())
            .contains("Saved 1 new row");
        assertThat(plan(fresh))
            .returns(MANY.size() + 4L, Coverage::drops)
            .returns(List.of(), Coverage::openLoads);
      }
    }
  }

  /// Both ways once ended with rows that counted twice.
  @Test
  void aRestoreNeitherFollowsAnOpenedLoadNorIsClosedByHand() throws IOException {
    var hasher = new RowHasher();
    hasher.add(REPEATED);
    String sha256 = hasher.finish();
    Path backup = directory.resolve("backup");
    try (var old = TestCluster.up(directory.resolve("old"), 1, 2, "--single-copy");
        ClusterConnection connection = old.connect()) {
      new PartitionClient(connection).save(0, "batch", REPEATED);
      var loads = new LoadClient(connection);
      loads.open(1, new LoadManifest("day", 2, 1, sha256, false));
      loads.save(1, "day", 1, REPEATED.select(1));
      CommandRun.depot("backup", "--url", old.url(), "--out", backup).exits(0);
    }
    try (var fresh = TestCluster.up(directory.resolve("new"), 1, 2, "--single-copy");
        ClusterConnection connection = fresh.connect()) {
      var loads = new LoadClient(connection);
      loads.open(1, new LoadManifest("day", 2, 2, sha256, false));
      CommandRun.depot("restore", backup, "--url", fresh.url())
          .complains("load 'day'", "nothing was sent");
      assertThat(loads.listAll(OptionalInt.of(0))).isEmpty();

      String interrupted = RestoreId.of(sha256, sha256);
      var restores = new RestoreClient(connection);
      restores.begin(List.of(0));
      Load restore = restores.open(0, new LoadManifest(interrupted, 2, 2, sha256, true));
      assertThatThrownBy(() -> loads.save(0, interrupted, 0, REPEATED))
          .hasMessageContaining("--resume");
      CommandRun.depot("loads", "--close", interrupted, "--url", fresh.url()).complains("--resume");
      assertThatThrownBy(() -> loads.close(0, interrupted)).hasMessageContaining("--resume");
      assertThatThrownBy(() -> restores.install(restore))
          .hasMessageContainingAll("409", "have not arrived");
      assertThat(loads.listOpen(OptionalInt.of(0))).hasSize(1);

      new PartitionClient(connection).save(1, "later", REPEATED);
      Question partial = Question.of(1, 0).withAllowPartial(true);
      assertThat(new PlanClient(connection).ask(partial).await(_ -> {}).id())
          .as("though the restore only opened a load")
          .isGreaterThan(1L << 34);
    }
  }

  @Test
  void anInterruptedRestoreLeavesItsPartitionsMissingUntilItIsResumedOrAbandoned()
      throws Exception {
    Path backup = directory.resolve("backup");
    try (var old = TestCluster.up(directory.resolve("old"), 1, 3, "--single-copy");
        ClusterConnection connection = old.connect()) {
      new PartitionClient(connection).save(0, "batch", REPEATED);
      new PartitionClient(connection).save(1, "batch", REPEATED);
      CommandRun.depot("backup", "--url", old.url(), "--out", backup).exits(0);
    }
    for (boolean resumed : List.of(true, false)) {
      try (var fresh = TestCluster.up(directory.resolve("new-" + resumed), 1, 3, "--single-copy");
          ClusterConnection connection = fresh.connect()) {
        var restores = new RestoreClient(connection);
        restores.begin(List.of(0, 1));
        BackupManifest manifest = BackupManifest.read(backup);
        BackupManifest.Part part = manifest.partitions().getFirst();
        Load first = restores.open(0, part.load());
        new BackupPartition(backup, part, manifest.requireIntact(backup, part))
            .sendImages(directory, _ -> {}, shard -> chunk -> restores.stage(first, shard, chunk));
        new PartitionClient(connection).save(2, "later", REPEATED);
        assertThat(fresh.status().state()).isEqualTo("degraded");
        assertThat(
                CommandRun.depot(
                        "plan", "--url", fresh.url(), "-k=3", "--out", directory.resolve("none"))
                    .exits(1)
                    .err())
            .contains("a restore has not finished partitions [0, 1]");

        if (resumed) {
          CommandRun.depot("restore", backup, "--url", fresh.url(), "--resume").exits(0);
        } else {
          CommandRun.depot("admin", "abandon-restore", "--url", fresh.url()).exits(1);
          CommandRun.depot("admin", "abandon-restore", "--accept-risk", "--url", fresh.url())
              .exits(0);
          assertThatThrownBy(() -> restores.install(first)).hasMessageContaining("was abandoned");
          new PartitionClient(connection).save(0, "batch", REPEATED);
          assertThat(
                  CommandRun.depot("restore", backup, "--url", fresh.url(), "--resume")
                      .exits(1)
                      .err())
              .contains("was abandoned");
          assertThat(
                  CommandRun.depot("admin", "accept-loss", "--accept-risk", "--url", fresh.url())
                      .exits(0)
                      .out())
              .contains("[0, 1]");
        }
        fresh.awaitHealthy();
        assertThat(plan(fresh).drops()).isEqualTo((resumed ? 3L : 2L) * REPEATED.size());
      }
    }
  }

  @Test
  void anImageThatWasDamagedOnItsWayIsRefusedAndCanBeSentAgain() throws Exception {
    Path backup = directory.resolve("backup");
    try (var old = TestCluster.up(directory.resolve("old"), 1, 1, "--single-copy");
        ClusterConnection connection = old.connect()) {
      new PartitionClient(connection).save(0, "many", MANY);
      CommandRun.depot("backup", "--url", old.url(), "--out", backup).exits(0);
    }
    try (var fresh = TestCluster.up(directory.resolve("new"), 3, 1);
        ClusterConnection connection = fresh.connect()) {
      var restores = new RestoreClient(connection);
      BackupManifest manifest = BackupManifest.read(backup);
      BackupManifest.Part part = manifest.partitions().getFirst();
      restores.begin(List.of(0));
      Load restore = restores.open(0, part.load());
      new BackupPartition(backup, part, manifest.requireIntact(backup, part))
          .sendImages(
              directory,
              _ -> {},
              shard ->
                  chunk -> {
                    if (chunk.fileBytes() > 100_000) {
                      chunk.bytes().put(0, (byte) ~chunk.bytes().get(0));
                    }
                    return restores.stage(restore, shard, chunk);
                  });

      assertThat(
              CommandRun.depot("restore", backup, "--url", fresh.url(), "--resume").exits(1).err())
          .contains("not a sound image");
      assertThat(fresh.status().drops()).isZero();
      CommandRun.depot("restore", backup, "--url", fresh.url(), "--resume").exits(0);

      fresh.awaitHealthy();
      assertThat(plan(fresh).drops()).isEqualTo(MANY.size());
    }
  }

  @Test
  void aBackupFromBeforeFormatLevelsIsRestoredWithAWarning() throws IOException {
    Path backup = Files.createDirectory(directory.resolve("backup"));
    Path drops = Files.writeString(BackupManifest.fileOf(backup, 0), "lat,lon\n1.0,2.0\n3.0,4.0\n");
    Files.writeString(
        backup.resolve(BackupManifest.NAME),
        """
        {"space": "geo", "partitions": [{"partition": 0, "version": 1, "drops": 2, "sha256": "%s"}]}
        """
            .formatted(BackupManifest.sha256(drops)));
    try (var fresh = TestCluster.up(directory.resolve("new"), 1, 1, "--single-copy")) {
      assertThat(CommandRun.depot("restore", backup, "--url", fresh.url()).exits(0).err())
          .contains("counts twice");
      assertThat(plan(fresh)).returns(2L, Coverage::drops).returns(List.of(), Coverage::openLoads);
    }
  }

  /// Its batches are then "saved before", and the load never counts them.
  @Test
  void anIngestionFailsIfItsLoadStaysOpenAfterItsLastBatch() throws IOException {
    Path file = Files.write(directory.resolve("0.csv"), DropCsv.write(REPEATED));
    Path backup = directory.resolve("backup");
    try (var old = TestCluster.up(directory.resolve("old"), 1, 1, "--single-copy")) {
      CommandRun.depot("ingest", file, "--url", old.url()).exits(0);
      CommandRun.depot("backup", "--url", old.url(), "--out", backup).exits(0);
    }
    assertThat(BackupManifest.read(backup).formatLevel()).isEqualTo(8);
    BackupManifest.Part part = BackupManifest.read(backup).partitions().getFirst();
    String noLoads =
        BackupManifest.sha256(Files.write(BackupManifest.loadsOf(backup, 0), new byte[0]));
    new BackupManifest(
            "geo",
            List.of(
                new BackupManifest.Part(0, 1, 2, part.sha256(), part.receiptsSha256(), noLoads)))
        .write(backup);

    try (var fresh = TestCluster.up(directory.resolve("new"), 1, 1, "--single-copy")) {
      CommandRun.depot("restore", backup, "--url", fresh.url()).exits(0);
      assertThat(CommandRun.depot("ingest", file, "--url", fresh.url()).exits(1).err())
          .contains("is open with 0 of 2 rows");
    }
  }

  private Coverage plan(TestCluster cluster) throws IOException {
    Path out = directory.resolve("plan");
    CommandRun.ask("plan", "--url", cluster.url(), "-k=3", "--seconds=0.2", "--out", out).exits(0);
    CommandRun.depot("verify", out, "--url", cluster.url()).exits(0);
    return PlanFiles.read(out).coverage();
  }

  private static List<String> rows(Path backup, int partition) throws IOException {
    return Files.readAllLines(BackupManifest.fileOf(backup, partition)).stream()
        .skip(1)
        .sorted()
        .toList();
  }

  private static List<String> rows(Points drops) {
    return IntStream.range(0, drops.size())
        .mapToObj(drop -> Arrays.toString(drops.at(drop)).replaceAll("[\\[\\] ]", ""))
        .sorted()
        .toList();
  }
}
