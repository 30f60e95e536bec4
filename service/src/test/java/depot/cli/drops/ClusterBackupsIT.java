package depot.cli.drops;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import depot.cli.CommandRun;
import depot.cli.local.ClusterFile;
import depot.cli.local.NodeProcesses;
import depot.client.ApiRequest;
import depot.client.ClusterConnection;
import depot.client.PartitionClient;
import depot.client.RoadMapClient;
import depot.cluster.TestCluster;
import depot.cluster.backup.BackupSummary;
import depot.cluster.backup.Backups;
import depot.formats.DropCsv;
import depot.formats.PlanFiles;
import depot.formats.RoadMapListing;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Plan;
import depot.store.DurableFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.json.JsonMapper;

@Execution(ExecutionMode.CONCURRENT)
class ClusterBackupsIT {
  /// Its run takes several blocks of the store.
  private static final Points MANY =
      Points.of(Space.GEO, new SplittableRandom(1).doubles(800_000, 10, 60).toArray());

  private static final Points PRIVATE = Points.of(Space.GEO, 1.5, 1.5, 1.25, 1.75);
  private static final String AROUND_PRIVATE =
      "{\"type\":\"Polygon\",\"coordinates\":[[[1,1],[2,1],[2,2],[1,2],[1,1]]]}";

  @TempDir private Path directory;

  @Test
  void afterATotalLossEveryDropAndPlanComesBackFromS3ThoughANodeIsDeadEachTime()
      throws IOException {
    assumeTrue(SeaweedFs.isInstalled() || System.getenv("CI") != null, "no weed is on the PATH");
    Path many = Files.write(directory.resolve("0.csv"), DropCsv.write(MANY));
    Path dated =
        Files.writeString(
            directory.resolve("1.csv"), "lat,lon,kg,day\n5,5,2.5,2026-03-01\n6,6,4,2026-03-31\n");
    Object[] ingestDated = {
      "ingest",
      dated,
      "--load=march",
      "--weight-column=kg",
      "--date-column=day",
      "--period=2026-03-01..2026-03-31"
    };
    try (var s3 = new SeaweedFs(directory.resolve("s3"));
        var cluster =
            TestCluster.up(
                directory.resolve("cluster"),
                3,
                3,
                "--",
                "--backup-store=" + s3.url,
                "--backup-key-file=" + s3.keyFile,
                "--backup-every-hours=0")) {
      s3.awaitBucket();
      depot(cluster, "ingest", many).exits(0);
      save(cluster, 0, "private", PRIVATE);
      depot(cluster, "backups", "take").exits(0);
      depot(cluster, ingestDated).exits(0);
      depot(cluster, "backups", "take").exits(0);
      BackupSummary second = list(cluster).backups().getLast();
      assertThat(second.sentBytes()).isLessThan(second.bytes() / 100);

      depot(cluster, "erase", "--within", area()).exits(0);
      assertThat(list(cluster).backups())
          .extracting(BackupSummary::drops)
          .containsExactly((long) MANY.size(), MANY.size() + 2L);
      Plan before = plan(cluster, "before");
      String served = cluster.ask("node-01", "GET", "/v1/plans/latest?name=kept", "").body();
      cluster.kill("node-00");
      depot(cluster, "backups", "take").exits(0);

      loseEverything(cluster);
      assertThat(depot(cluster, "backups", "take").exits(1).err()).contains("another cluster");
      cluster.kill("node-00");
      depot(cluster, "backups", "restore").exits(0);
      assertThat(list(cluster).owned()).isFalse();
      depot(cluster, "backups", "restore", "--take-over").exits(0);
      cluster.upAgain();
      cluster.awaitHealthy();

      assertThat(cluster.ask("node-00", "GET", "/v1/plans/latest?name=kept", "").body())
          .isEqualTo(served)
          .contains("radius");
      depot(cluster, "verify", directory.resolve("before")).exits(0);
      save(cluster, 0, "private", PRIVATE);
      assertThat(depot(cluster, ingestDated).exits(0).out()).contains("No row was new");
      Plan after = plan(cluster, "after");
      assertThat(after.coverage()).isEqualTo(before.coverage());
      assertThat(after.id()).isGreaterThan(1L << 34);
      assertThat(Objects.requireNonNull(after.movement()).fromPlan()).isEqualTo(before.id());
      depot(cluster, "backups", "take").exits(0);

      Files.writeString(s3.keyFile, SeaweedFs.ACCESS_KEY + ":wrong");
      assertThat(depot(cluster, "backups", "take").exits(1).err())
          .contains("403")
          .doesNotContain(SeaweedFs.ACCESS_KEY);
      for (String node : cluster.nodes()) {
        assertThat(Files.readString(Path.of(cluster.node(node).log())))
            .doesNotContain(SeaweedFs.ACCESS_KEY, SeaweedFs.SECRET_KEY);
      }
    }
  }

  @Test
  void removalsAndPurgesReachEveryBackupInADirectory() throws IOException {
    Path store = Files.createDirectory(directory.resolve("store"));
    Path mistake = Files.writeString(directory.resolve("1.csv"), "lat,lon\n7,7\n");
    try (var cluster =
        TestCluster.up(
            directory.resolve("cluster"),
            1,
            2,
            "--single-copy",
            "--",
            "--backup-store=" + store,
            "--backups-kept=2")) {
      save(cluster, 0, "private", PRIVATE);
      save(cluster, 0, "stays", MANY.select(0, 1, 2));
      depot(cluster, "ingest", mistake).exits(0);
      addTown(cluster, 60);
      String maps = depot(cluster, "roads", "list").exits(0).out();
      await().atMost(TestCluster.TIMEOUT).until(() -> !list(cluster).backups().isEmpty());
      CommandRun.ask(
              "plan",
              "-k=6",
              "--seconds=0",
              "--out",
              directory.resolve("on-drops"),
              "--url",
              cluster.url())
          .exits(0);
      depot(cluster, "backups", "take").exits(0);
      depot(cluster, "backups", "take", "--full").exits(0);
      assertThat(list(cluster).backups()).extracting(BackupSummary::id).containsExactly(2L, 3L);
      assertThat(depot(cluster, "backups", "restore").exits(1).err())
          .contains("restore into a new cluster");

      Path unmounted = Files.move(store, directory.resolve("unmounted"));
      assertThat(depot(cluster, "retract", mistake).exits(1).err())
          .contains("a restore could still bring them back");
      Files.move(unmounted, store);
      depot(cluster, "retract", mistake).exits(0);
      assertThat(list(cluster).backups()).extracting(BackupSummary::drops).containsExactly(5L, 5L);

      cluster.send("node-00", "PUT", "/v1/partitions/0/erasures/over-http", AROUND_PRIVATE);
      await()
          .atMost(TestCluster.TIMEOUT)
          .untilAsserted(() ->
              assertThat(list(cluster).backups())
                  .extracting(BackupSummary::drops)
                  .containsExactly(3L, 3L));
      assertThat(list(cluster).backups()).allMatch(backup -> backup.plans() == 1);
      depot(cluster, "purge").exits(0);
      assertThat(list(cluster).backups()).singleElement().returns(0, BackupSummary::plans);
      for (Path file : DurableFiles.list(store.resolve("data"))) {
        assertThat(Files.readString(file, StandardCharsets.ISO_8859_1)).doesNotContain("1.75");
      }

      loseEverything(cluster);
      Path lost = DurableFiles.list(store.resolve("data")).getFirst();
      Path aside = Files.move(lost, directory.resolve("aside"));
      assertThat(depot(cluster, "backups", "restore").exits(1).err()).contains("is missing");
      Files.move(aside, lost);
      assertThat(depot(cluster, "backups", "restore").exits(0).out())
          .contains("3 drops and 0 plans");
      assertThat(depot(cluster, "roads", "list").out()).isEqualTo(maps).contains("town");
      assertThat(plan(cluster, "restored").coverage().drops()).isEqualTo(3);
      assertThat(cluster.ask("node-00", "GET", "/v1/plans/1", "").statusCode()).isEqualTo(410);
      assertThat(depot(cluster, "ingest", mistake).exits(1).err()).contains("retracted");
    }
  }

  @Test
  void anErasureAfterAnOlderBackupWasRestoredHappensOnceThroughAnotherLoss() throws IOException {
    Path store = Files.createDirectory(directory.resolve("store"));
    try (var cluster =
        TestCluster.up(
            directory.resolve("cluster"),
            1,
            1,
            "--single-copy",
            "--",
            "--backup-store=" + store,
            "--backup-every-hours=0")) {
      save(cluster, 0, "stays", MANY.select(0, 1, 2));
      depot(cluster, "backups", "take").exits(0);
      Instant first = list(cluster).backups().getFirst().takenAt();
      await().until(() -> Instant.now().isAfter(first.plusSeconds(1)));
      save(cluster, 0, "between", MANY.select(3));
      depot(cluster, "backups", "take").exits(0);
      Instant second = list(cluster).backups().getLast().takenAt();

      loseEverything(cluster);
      depot(cluster, "backups", "restore", "--id=1", "--take-over").exits(0);
      assertThat(list(cluster).backups())
          .extracting(BackupSummary::id, BackupSummary::takenAt)
          .containsExactly(tuple(2L, second), tuple(1L, first));
      depot(cluster, "admin", "add-partitions", 2).exits(0);
      save(cluster, 2, "private", PRIVATE);
      assertThat(depot(cluster, "erase", "--id=once", "--within", area()).exits(1).err())
          .contains("backup 2 has batches in partition 0 that this cluster lacks");
      assertThat(depot(cluster, "backups", "list").err()).contains("backup 2 lacks later removals");
      save(cluster, 0, "between", MANY.select(3));
      depot(cluster, "erase", "--id=once", "--within", area()).exits(0);
      assertThat(list(cluster).backups()).allMatch(backup -> backup.partitions() == 3);

      loseEverything(cluster);
      depot(cluster, "admin", "add-partitions", 2).exits(0);
      depot(cluster, "backups", "restore", "--take-over").exits(0);
      save(cluster, 2, "private", PRIVATE);
      save(cluster, 0, "between", MANY.select(3));
      save(cluster, 0, "later", PRIVATE.select(0));
      assertThat(depot(cluster, "erase", "--id=once", "--within", area()).exits(1).err())
          .contains("still has 1 drop,");
      assertThat(depot(cluster, "backups", "take").exits(0).out()).contains("Backup 3 has 5 drops");
    }
  }

  @Test
  void aNodeWithoutAStoreDoesNotSpeakForASilentCatalog() throws IOException {
    String job = "{\"kind\": \"removals\", \"partitions\": []}";
    try (var cluster = TestCluster.up(directory.resolve("cluster"), 3, 1)) {
      cluster.kill("node-00");
      assertThat(cluster.send("node-02", "PUT", "/v1/admin/backup-jobs/a", job).statusCode())
          .isEqualTo(404);
      cluster.kill("node-01");
      assertThat(cluster.send("node-02", "PUT", "/v1/admin/backup-jobs/b", job).statusCode())
          .isEqualTo(503);
    }
  }

  @Test
  void aLateJobDeletesNoBackupAfterItsCoordinatorHasRestarted() throws IOException {
    String purge = "{\"kind\": \"purge\"}";
    try (var cluster = oneNodeWithAStore()) {
      save(cluster, 0, "first", PRIVATE);
      assertThat(runJob(cluster, "done", purge)).isEqualTo(200);
      depot(cluster, "backups", "take").exits(0);
      cluster.killAll();
      cluster.upAgain();

      assertThat(runJob(cluster, "done", purge)).isEqualTo(200);
      assertThat(list(cluster).backups()).map(BackupSummary::id).containsExactly(1L, 2L);
      assertThat(runJob(cluster, "given-up", purge, "Depot-If-Revision", "1")).isEqualTo(412);
      assertThat(list(cluster).backups()).map(BackupSummary::id).containsExactly(1L, 2L);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRestoreFitsAClusterThatHasAnotherPartitionAndAnotherMap(boolean fromFiles)
      throws IOException {
    Path files = directory.resolve("files");
    Path old = Files.writeString(directory.resolve("1.csv"), "lat,lon,day\n5,5,2024-07-01\n");
    try (var cluster = oneNodeWithAStore()) {
      save(cluster, 0, "first", PRIVATE);
      depot(cluster, "expire", "--before=2025-01").exits(0);
      String oldMap = addTown(cluster, 60);
      (fromFiles ? depot(cluster, "backup", "--out", files) : depot(cluster, "backups", "take"))
          .exits(0);
      loseEverything(cluster);
      depot(cluster, "admin", "add-partitions", 1).exits(0);
      String newMap = addTown(cluster, 90);
      if (fromFiles) {
        Path aside = Files.move(files.resolve("roads"), directory.resolve("aside"));
        assertThat(depot(cluster, "restore", files).exits(2).err())
            .contains("maps.json is missing");
        Files.move(aside, files.resolve("roads"));
      }

      CommandRun restore =
          fromFiles ? depot(cluster, "restore", files) : depot(cluster, "backups", "restore");
      assertThat(maps(cluster))
          .map(RoadMapListing::hash, RoadMapListing::names)
          .containsExactlyInAnyOrder(tuple(oldMap, List.of()), tuple(newMap, List.of("town")));
      assertThat(restore.exits(0).err()).contains("'town', which keeps that name");
      assertThat(depot(cluster, "ingest", old, "--date-column=day").err()).contains("expired");
      assertThat(plan(cluster, "plan").coverage().drops()).isEqualTo(PRIVATE.size());
      depot(cluster, "roads", "remove", oldMap).exits(0);
      (fromFiles
              ? depot(cluster, "restore", files, "--resume")
              : depot(cluster, "backups", "restore", "--take-over"))
          .exits(0);
      assertThat(maps(cluster)).map(RoadMapListing::hash).containsExactly(newMap);
    }
  }

  @Test
  void aRestoreThatABackupRemembersIsNotTakenForOneIntoThisCluster() throws IOException {
    try (var cluster = oneNodeWithAStore()) {
      save(cluster, 0, "first", PRIVATE);
      for (int restores = 0; restores < 2; restores++) {
        depot(cluster, "backups", "take").exits(0);
        loseEverything(cluster);
        depot(cluster, "backups", "restore", "--take-over").exits(0);
        save(cluster, 0, "later", MANY.select(0));
      }
      assertThat(depot(cluster, "backups", "restore", "--id=1").exits(1).err())
          .contains("restore into a new cluster");
    }
  }

  @Test
  void aRemovalIsNotConfirmedWhileTheOnlyNodeWithTheStoreIsDown() throws IOException {
    String option = "--backup-store=" + Files.createDirectory(directory.resolve("store"));
    try (var cluster = TestCluster.up(directory.resolve("cluster"), 3, 1, "--", option)) {
      depot(cluster, "backups", "take").exits(0);
      cluster.kill("node-01", "node-02");
      for (ClusterFile.Entry node : List.of(cluster.node("node-01"), cluster.node("node-02"))) {
        List<String> command = node.command().stream().filter(it -> !it.equals(option)).toList();
        NodeProcesses.start(
            new ClusterFile.Entry(
                node.id(), node.url(), node.raftPort(), 0, node.dir(), node.log(), command));
      }
      cluster.awaitHealthy();
      cluster.kill("node-00");

      assertThat(runJob(cluster, "a", "{\"kind\": \"removals\", \"partitions\": []}"))
          .isEqualTo(503);
    }
  }

  @Test
  void aNightWhosePlanWasDeletedGetsNoOtherAfterARestore() throws IOException {
    LocalDateTime due =
        LocalDateTime.now(ZoneOffset.UTC).minusMinutes(5).truncatedTo(ChronoUnit.MINUTES);
    String request = "/v1/requests/nightly-" + due.toLocalDate();
    try (var cluster =
        oneNodeWithAStore(
            "--nightly-at=" + due.toLocalTime() + " UTC",
            "--nightly-question={\"k\": 1, \"seconds\": 0, \"name\": \"nightly\"}")) {
      save(cluster, 0, "first", PRIVATE);
      await()
          .atMost(TestCluster.TIMEOUT)
          .until(() -> cluster.send("node-00", "GET", "/v1/plans/1", "").statusCode() == 200);
      cluster.ask("node-00", "DELETE", "/v1/plans/1", "");
      depot(cluster, "backups", "take").exits(0);
      loseEverything(cluster);
      depot(cluster, "backups", "restore").exits(0);

      assertThat(cluster.ask("node-00", "GET", request, "").statusCode()).isEqualTo(410);
    }
  }

  @Test
  void aDiskThatGoesBackBehindTheNewestBackupLeavesItsPartitionsMissingUntilThatIsAccepted()
      throws IOException {
    try (var cluster = oneNodeWithAStore()) {
      Path disk = Path.of(cluster.node("node-00").dir());
      Path old = directory.resolve("old");
      save(cluster, 0, "first", MANY.select(0));
      cluster.killAll();
      try (Stream<Path> files = Files.walk(disk)) {
        for (Path file : files.toList()) {
          Files.copy(file, old.resolve(disk.relativize(file)));
        }
      }
      cluster.upAgain();
      depot(cluster, "admin", "add-partitions", 1).exits(0);
      save(cluster, 0, "lost", PRIVATE);
      save(cluster, 1, "lost", PRIVATE);
      depot(cluster, "backups", "take").exits(0);
      cluster.killAll();
      DurableFiles.deleteTree(disk);
      Files.move(old, disk);
      cluster.upAgain();

      // The plan records a version 2 of another history.
      save(cluster, 0, "new", MANY.select(1));
      cluster.send("node-00", "POST", "/v1/plans", "{\"k\": 1, \"seconds\": 0}");
      assertThat(depot(cluster, "backups", "take").exits(1).err()).contains("accept-loss");
      await()
          .atMost(TestCluster.TIMEOUT)
          .untilAsserted(() ->
              assertThat(cluster.send("node-00", "GET", "/v1/status", "").body())
                  .contains("saved changes were lost in partitions [0, 1]"));

      depot(cluster, "admin", "accept-loss", "--accept-risk").exits(0);
      assertThat(List.of("0/drops?version=2", "1/drops?version=1"))
          .map(path -> cluster.send("node-00", "GET", "/v1/partitions/" + path, "").statusCode())
          .containsOnly(410);
      assertThat(depot(cluster, "backups", "take").exits(0).out()).contains("Backup 2 has 2 drops");
    }
  }

  @Test
  void anEmptyMountPointDoesNotPassForANewStore() throws IOException {
    Path store = directory.resolve("store");
    try (var cluster = oneNodeWithAStore()) {
      save(cluster, 0, "private", PRIVATE);
      depot(cluster, "backups", "take").exits(0);
      Path unmounted = Files.move(store, directory.resolve("unmounted"));
      Files.createDirectory(store);

      assertThat(depot(cluster, "erase", "--within", area()).exits(1).err()).contains("Mount it");
      assertThat(runJob(cluster, "purge", "{\"kind\": \"purge\"}")).isEqualTo(409);
      assertThat(store).isEmptyDirectory();

      Files.delete(store);
      Files.move(unmounted, store);
      depot(cluster, "erase", "--within", area()).exits(0);
      assertThat(list(cluster).backups()).map(BackupSummary::drops).containsExactly(0L);
    }
  }

  private TestCluster oneNodeWithAStore(String... more) throws IOException {
    Path store = Files.createDirectory(directory.resolve("store"));
    Stream<String> options =
        Stream.of("--single-copy", "--", "--backup-store=" + store, "--backup-every-hours=0");
    return TestCluster.up(
        directory.resolve("cluster"),
        1,
        1,
        Stream.concat(options, Stream.of(more)).toArray(String[]::new));
  }

  /// Returns its last status, from the last node.
  private static int runJob(TestCluster cluster, String id, String job, String... headers) {
    return await()
        .atMost(TestCluster.TIMEOUT)
        .until(
            () ->
                cluster
                    .send(
                        cluster.nodes().getLast(),
                        "PUT",
                        "/v1/admin/backup-jobs/" + id,
                        job,
                        headers)
                    .statusCode(),
            status -> status != 202);
  }

  /// Adds a map with one road, and returns its hash.
  private String addTown(TestCluster cluster, int seconds) throws IOException {
    Path map = directory.resolve(seconds + ".roads");
    CommandRun.depot(
            "roads",
            "import",
            "--out",
            map,
            "--vertices",
            Files.writeString(directory.resolve("vertices"), "id,lat,lon\na,5,5\nb,5,5.01\n"),
            "--arcs",
            Files.writeString(
                directory.resolve("arcs"), "from,to,seconds\na,b,60\nb,a,%s\n".formatted(seconds)))
        .exits(0);
    depot(cluster, "roads", "add", map, "--name=town").exits(0);
    return maps(cluster).stream().filter(it -> it.answersTo("town")).findAny().orElseThrow().hash();
  }

  private static List<RoadMapListing> maps(TestCluster cluster) throws IOException {
    try (ClusterConnection connection = cluster.connect()) {
      return new RoadMapClient(connection).list();
    }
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

  private Path area() throws IOException {
    return Files.writeString(directory.resolve("area.geojson"), AROUND_PRIVATE);
  }

  private Plan plan(TestCluster cluster, String out) throws IOException {
    CommandRun.ask(
            "plan",
            "-k=2",
            "--seconds=0",
            "--name=kept",
            "--out",
            directory.resolve(out),
            "--url",
            cluster.url())
        .exits(0);
    return PlanFiles.read(directory.resolve(out));
  }

  private static void save(TestCluster cluster, int partition, String id, Points drops)
      throws IOException {
    try (ClusterConnection connection = cluster.connect()) {
      new PartitionClient(connection).save(partition, id, drops);
    }
  }

  private static Backups.Listing list(TestCluster cluster) throws IOException {
    try (ClusterConnection connection = cluster.connect()) {
      return JsonMapper.shared()
          .readValue(
              connection.send(ApiRequest.get("/v1/admin/backups")).body(), Backups.Listing.class);
    }
  }

  private static CommandRun depot(TestCluster cluster, Object... arguments) {
    return CommandRun.depot(
        Stream.concat(Stream.of(arguments), Stream.of("--url", cluster.url())).toArray());
  }
}
