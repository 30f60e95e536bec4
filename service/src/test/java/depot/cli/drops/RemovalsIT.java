package depot.cli.drops;

import static depot.cli.drops.DiskSearch.filesWith;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import depot.cli.CommandRun;
import depot.client.ApiRequest;
import depot.client.ClusterConnection;
import depot.client.LoadClient;
import depot.client.PartitionClient;
import depot.client.PlanClient;
import depot.client.RemovalClient;
import depot.client.RowHasher;
import depot.cluster.TestCluster;
import depot.cluster.rpc.Timeouts;
import depot.formats.DropCsv;
import depot.formats.PlanFiles;
import depot.geometry.Points;
import depot.geometry.Polygon;
import depot.geometry.Space;
import depot.load.Load;
import depot.load.LoadManifest;
import depot.plan.Plan;
import depot.plan.Question;
import depot.search.Deadline;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;

class RemovalsIT {
  private static final int USUAL_DROPS = 70_000;
  private static final Points STRAYS = Points.of(Space.GEO, -80, 40, -75, 100, -85, -60, -80, 40);
  private static final String ANTARCTICA =
      "{\"type\": \"Polygon\", \"coordinates\": [[[0, -90], [180, -90], [180, -60], [0, -60], [0, -90]]]}";

  @TempDir private Path directory;

  @Test
  void aRetractedLoadLeavesNoSiteAndNoBoundBehind() throws IOException {
    Path good = file("good.csv", usual(1));
    Path bad = file("bad.csv", usual(2).concat(STRAYS));
    try (var cluster = TestCluster.up(directory.resolve("cluster"), 3, 2)) {
      run(cluster, "ingest", good, "--partition=0");
      run(cluster, "ingest", bad, "--load=bad", "--partition=0");
      Plan before = verifiedPlan(cluster, "before", 0.5);

      assertThat(run(cluster, "retract", bad, "--load=bad", "--partition=0", "--dry-run"))
          .contains("Would retract 70,004 drops");
      assertThat(cluster.status().partitions().getFirst().version()).contains(4L);
      CommandRun.depot("retract", bad, "--load=bad", "--partition=1", "--url", cluster.url())
          .exits(1);
      assertThat(run(cluster, "retract", bad, "--load=bad", "--partition=0"))
          .contains("Retracted 70,004 drops");
      assertThat(run(cluster, "retract", bad, "--load=bad", "--partition=0"))
          .contains("Nothing to do");
      assertThat(
              CommandRun.depot("ingest", bad, "--load=bad", "--partition=0", "--url", cluster.url())
                  .exits(1)
                  .err())
          .contains("retracted", "--load");
      assertThat(run(cluster, "loads", "--all")).contains("retracted");

      Plan after = verifiedPlan(cluster, "after", 0);
      assertThat(after.coverage().drops()).isEqualTo(USUAL_DROPS);
      assertThat(after.radius()).isLessThan(before.radius());
      assertThat(
              IntStream.range(0, after.sites().size())
                  .mapToDouble(site -> after.sites().coordinate(site, 0)))
          .hasSize(6)
          .allMatch(latitude -> latitude > 0);
      run(cluster, "verify", directory.resolve("before"));
    }
  }

  @Test
  void aFileWithNoGoodRowDoesNotPassForItsLoad() throws IOException {
    Path full = Files.writeString(directory.resolve("0.csv"), "lat,lon\n35,139\n");
    Path empty = Files.writeString(directory.resolve("1.csv"), "lat,lon,p\n");
    String rejects = "--rejects=" + directory.resolve("bad.csv");
    String swapped = "--columns=lat=lon,lon=lat";
    try (var cluster = TestCluster.up(directory.resolve("cluster"), 1, 2, "--single-copy")) {
      String url = "--url=" + cluster.url();
      run(cluster, "ingest", full, empty, "--load=mon");
      run(cluster, "ingest", full, empty, "--load=mon", "--partition=0");
      run(cluster, "ingest", empty, "--load=mon", "--partition-column=p");
      run(cluster, "retract", empty, "--load=mon");

      CommandRun.depot("retract", full, "--load=mon", rejects, swapped, url).exits(1);
      CommandRun.depot("retract", full, rejects, swapped, url).exits(1);
      CommandRun.depot("retract", empty, "--load=mon", "--partition=0", url).exits(1);
      CommandRun.depot("retract", empty, "--load=mon", "--partition-column=p", url).exits(1);
      CommandRun.depot("ingest", empty, "--load=mon", "--partition=0", url).exits(1);

      assertThat(run(cluster, "retract", full, empty, "--load=mon")).contains("Retracted 1 drop");
      assertThat(run(cluster, "retract", full, empty, "--load=mon")).contains("Nothing to do");
    }
  }

  @Test
  void anUnfinishedLoadIsRetractedAndItsLateBatchesAreRefused() throws IOException {
    var hasher = new RowHasher();
    hasher.add(STRAYS);
    try (var cluster = TestCluster.up(directory.resolve("cluster"), 1, 1, "--single-copy");
        ClusterConnection connection = cluster.connect()) {
      var loads = new LoadClient(connection);
      new PartitionClient(connection).save(0, "other", STRAYS);
      Load load = loads.open(0, new LoadManifest("half", 4, 1, hasher.finish(), false));
      loads.save(0, "half", 1, STRAYS.select(1));
      loads.save(0, "half", 2, STRAYS.select(2));

      var removals = new RemovalClient(connection, false);
      assertThat(removals.retract(load, 1, STRAYS.select(1)).removed()).isOne();
      assertThat(run(cluster, "loads")).contains("1 of 4 rows are left");
      run(cluster, "retract", file("0.csv", STRAYS), "--load=half");

      assertThatThrownBy(() -> loads.save(0, "half", 0, STRAYS.select(0)))
          .hasMessageContaining("retracted");
      assertThat(loads.listOpen(OptionalInt.empty())).isEmpty();
      assertThat(drops(connection)).isEqualTo(4);
      assertThatThrownBy(() -> removals.retract(0, "unknown", STRAYS)).hasMessageContaining("404");
      assertThatThrownBy(() -> removals.retract(0, "other", STRAYS.select(0)))
          .hasMessageContaining("409");
      assertThat(removals.retract(0, "other", STRAYS))
          .isEqualTo(removals.retract(0, "other", STRAYS));
      assertThat(drops(connection)).isZero();
    }
  }

  @Test
  void aBackupRemembersRemovals() throws IOException {
    Path area = Files.writeString(directory.resolve("area.json"), ANTARCTICA);
    Path strays = file("strays.csv", STRAYS);
    Path backup = directory.resolve("backup");
    try (var old = TestCluster.up(directory.resolve("old"), 1, 3, "--single-copy");
        ClusterConnection connection = old.connect()) {
      run(old, "ingest", strays, "--partition=0", "--load=first");
      assertThat(run(old, "erase", "--within", area, "--dry-run")).contains("Would erase 3 drops");
      assertThat(run(old, "erase", "--within", area, "--id=once")).contains("Erased 3 drops");
      run(old, "ingest", strays, "--partition=0", "--load=second");
      assertThat(run(old, "retract", strays, "--partition=0", "--load=first"))
          .contains("Retracted 1 drop");
      assertThat(drops(connection)).isEqualTo(4);
      run(old, "ingest", strays, "--partition=1");
      run(old, "retract", strays, "--partition=1");
      run(old, "ingest", strays, "--partition=2");
      run(old, "backup", "--out", backup);
    }
    CommandRun.depot("plan", backup, "-k=1", "--seconds=0", "--out", directory.resolve("plan"))
        .exits(0);
    try (var fresh = TestCluster.up(directory.resolve("new"), 1, 3, "--single-copy");
        ClusterConnection connection = fresh.connect()) {
      run(fresh, "restore", backup);
      assertThat(
              CommandRun.depot("erase", "--within", area, "--id=once", "--url", fresh.url())
                  .exits(1)
                  .err())
          .contains("still has");
      assertThat(run(fresh, "retract", strays, "--partition=0", "--load=first"))
          .contains("Nothing to do");
      CommandRun.depot("ingest", strays, "--partition=1", "--url", fresh.url()).exits(1);
      assertThat(drops(connection)).isEqualTo(4);
      assertThat(run(fresh, "retract", strays, "--partition=0", "--load=second"))
          .contains("Retracted 4 drops");
      assertThat(drops(connection)).isZero();
      assertThat(run(fresh, "retract", strays, "--partition=2")).contains("Retracted 4 drops");
    }
  }

  @Test
  void aPurgeLeavesAnErasedDropOnNoDiskAndWithdrawsOnlyThePlansThatShowIt() throws IOException {
    // Too many digits for the decimal coding, so logs, segments and certificates hold its very
    // bits.
    double secret = -80.123456789012;
    Path home = directory.resolve("cluster");
    try (var cluster = TestCluster.up(home, 3, 2);
        ClusterConnection connection = cluster.connect()) {
      var client = new PartitionClient(connection);
      client.save(0, "usual", usual(1));
      long harmless = verifiedPlan(cluster, "harmless", 0).id();
      client.save(0, "secret", Points.of(Space.GEO, secret, 40, 30, 30));
      long showing = verifiedPlan(cluster, "showing", 0).id();
      run(
          cluster,
          "erase",
          "--within",
          Files.writeString(directory.resolve("area.json"), ANTARCTICA));
      assertThat(filesWith(secret, home))
          .anyMatch(it -> it.contains("log_"))
          .anyMatch(it -> it.contains("plans"));

      assertThat(run(cluster, "purge"))
          .contains("Withdrew the plans [%s]".formatted(showing), "from 3 nodes");

      assertThat(filesWith(secret, home)).isEmpty();
      assertThatThrownBy(
              () -> connection.getJson("/v1/plans/%s/certificate.csv".formatted(showing)))
          .hasMessageContaining("410");
      assertThat(new PlanClient(connection).get(harmless).id()).isEqualTo(harmless);
      assertThat(verifiedPlan(cluster, "after", 0).coverage().drops()).isEqualTo(USUAL_DROPS + 1);
    }
  }

  @Test
  void afterAPurgeNoGuessIsConfirmedAndNoFileIsHalfRetracted() throws IOException {
    double corner = -80.987654321098;
    Path home = directory.resolve("cluster");
    Path both = Files.writeString(directory.resolve("both.csv"), "lat,lon,p\n30,30,0\n-80,40,1\n");
    try (var cluster = TestCluster.up(home, 3, 2);
        ClusterConnection connection = cluster.connect()) {
      var client = new PartitionClient(connection);
      Path first = file("0.csv", usual(1));
      Path second = file("1.csv", usual(2));
      run(cluster, "ingest", first, second, "--load=large");
      run(cluster, "ingest", both, "--partition-column=p", "--load=small");
      client.save(1, "plain", Points.of(Space.GEO, -80, 40));
      Polygon area = Polygon.rectangle(39, corner, 41, -79);
      new RemovalClient(connection, false).erase(1, "ticket", List.of(area));
      assertThat(filesWith(corner, home)).isNotEmpty();

      run(cluster, "purge");

      assertThat(filesWith(corner, home)).isEmpty();
      for (double guess : new double[] {-80, -80.5}) {
        assertThatThrownBy(() -> client.save(1, "plain", Points.of(Space.GEO, guess, 40)))
            .hasMessageContainingAll("410", "was saved, as version 4");
      }
      String url = "--url=" + cluster.url();
      assertThat(run(cluster, "ingest", first, second, "--load=large")).isNotEmpty();
      assertThat(
              CommandRun.depot("ingest", both, "--partition-column=p", "--load=small", url)
                  .exits(1)
                  .err())
          .contains("has saved 1 of its 1 rows");
      assertThat(CommandRun.depot("retract", first, second, "--load=large", url).exits(1).err())
          .contains("forgotten where");
      assertThat(drops(connection)).isEqualTo(USUAL_DROPS + 1);
      assertThat(run(cluster, "retract", first, "--load=large")).contains("Retracted 70,000 drops");
    }
  }

  /// One address is erased, one retracted, and one was never a drop. Each reaches a plan only
  /// through its question, which the catalog notes.
  @Test
  void aPurgeLeavesNoRemovedPlaceThatAQuestionGaveEvenAfterARestart() throws IOException {
    List<Points> secrets =
        List.of(
            Points.of(Space.GEO, -80.123456789012, 40),
            Points.of(Space.GEO, 12.345678901234, 5),
            Points.of(Space.GEO, -70.987654321098, -40));
    Path home = directory.resolve("cluster");
    try (var cluster = TestCluster.up(home, 1, 2, "--single-copy");
        ClusterConnection connection = cluster.connect()) {
      var client = new PartitionClient(connection);
      var removals = new RemovalClient(connection, false);
      client.save(0, "usual", usual(1));
      client.save(1, "erased", secrets.get(0));
      client.save(1, "retracted", secrets.get(1));
      removals.erase(1, "east", List.of(Polygon.rectangle(0, -90, 90, -60)));
      removals.retract(1, "retracted", secrets.get(1));
      removals.erase(0, "west", List.of(Polygon.rectangle(-90, -90, -1, -60)));
      var plans = new PlanClient(connection);
      Question question = Question.of(1, 0);
      var showing = new ArrayList<Long>();
      for (Points secret : secrets) {
        showing.add(plans.ask(question.withFixed(secret)).await(_ -> {}).id());
        assertThat(filesWith(secret.coordinate(0, 0), home)).anyMatch(it -> it.contains("catalog"));
      }
      long harmless = plans.ask(question.withFixed(Points.of(Space.GEO, 9, 9))).await(_ -> {}).id();
      cluster.kill(cluster.nodes().getFirst());
      cluster.start(cluster.nodes().getFirst());
      cluster.awaitHealthy();

      assertThat(run(cluster, "purge")).contains("Withdrew the plans " + showing);

      for (Points secret : secrets) {
        assertThat(filesWith(secret.coordinate(0, 0), home)).isEmpty();
      }
      assertThat(plans.get(harmless).id()).isEqualTo(harmless);
    }
  }

  @Test
  void dropsOutsideTheAllowedAreaAreRefusedAndNamedPlansExpire() throws Exception {
    Path area = Files.writeString(directory.resolve("area.json"), ANTARCTICA);
    try (var cluster =
            TestCluster.up(
                directory.resolve("cluster"),
                1,
                1,
                "--single-copy",
                "--",
                "--allowed-area=" + area,
                "--plan-retention-days=0.00003");
        ClusterConnection connection = cluster.connect()) {
      CommandRun.depot("ingest", file("0.csv", STRAYS), "--url", cluster.url())
          .complains("[-85.0, -60.0]", "allowed area");
      assertThat(new LoadClient(connection).listAll(OptionalInt.empty())).isEmpty();
      var client = new PartitionClient(connection);
      assertThatThrownBy(() -> client.save(0, "a", STRAYS)).hasMessageContainingAll("400", "row 3");
      assertThat(client.save(0, "a", STRAYS.select(0, 1)).version()).isOne();

      var plans = new PlanClient(connection);
      long unnamed = plans.ask(Question.of(1, 0)).await(_ -> {}).id();
      // The reply itself has the plan, which may have expired by the time of a second request.
      String monday = "{\"k\": 1, \"seconds\": 0, \"name\": \"monday\"}";
      var reply = cluster.ask("node-00", "POST", "/v1/plans", monday);
      assertThat(reply.statusCode()).as(reply.body()).isEqualTo(201);
      long named = JsonMapper.shared().readTree(reply.body()).get("id").asLong();
      Deadline timeout = Timeouts.after(Duration.ofSeconds(60));
      while (connection.getJson("/v1/plans").path("plans").size() > 1 && !timeout.passed()) {
        Thread.sleep(200);
      }
      assertThatThrownBy(() -> plans.get(named)).hasMessageContaining("410");
      assertThat(plans.get(unnamed).id()).isEqualTo(unnamed);
    }
  }

  /// Three nodes with a long repair delay: the map goes on naming the dead one as first planner.
  @Test
  void namedPlansExpireWhileTheFirstPlannerIsDead() throws IOException {
    try (var cluster =
        TestCluster.up(
            directory.resolve("cluster"),
            3,
            1,
            "--",
            "--repair-after=3600",
            "--plan-retention-days=0.0001")) {
      assertThat(
              cluster.nodes().stream().filter(id -> cluster.node(id).roles().contains("planner")))
          .containsExactly("node-01", "node-02");
      cluster.kill("node-01");
      try (ClusterConnection connection = cluster.connect()) {
        new PartitionClient(connection).save(0, "a", STRAYS);
        var plans = new PlanClient(connection);
        long named = plans.ask(Question.of(1, 0).withName("monday")).await(_ -> {}).id();

        await()
            .atMost(TestCluster.TIMEOUT)
            .untilAsserted(
                () -> assertThatThrownBy(() -> plans.get(named)).hasMessageContaining("410"));
      }
    }
  }

  @Test
  void noRouteThatDestroysAnythingIgnoresAParameter() throws IOException {
    try (var cluster = TestCluster.up(directory.resolve("cluster"), 1, 1, "--single-copy");
        ClusterConnection connection = cluster.connect()) {
      new PartitionClient(connection).save(0, "a", STRAYS);
      run(cluster, "ingest", file("0.csv", STRAYS), "--load=l");
      long plan = new PlanClient(connection).ask(Question.of(1, 0)).await(_ -> {}).id();
      String node = "/v1/admin/nodes/" + cluster.status().nodes().getFirst().id();
      for (String route :
          List.of(
              "PUT /v1/partitions/0/erasures/e",
              "POST /v1/partitions/0/batches/a/retract",
              "POST /v1/partitions/0/loads/l/batches/0/retract",
              "POST /v1/partitions/0/loads/l/close",
              "POST /v1/admin/partitions/0/purge",
              "POST " + node + "/purge",
              "POST " + node + "/drain",
              "POST " + node + "/remove",
              "POST " + node + "/lost",
              "DELETE /v1/requests/r",
              "DELETE /v1/plans/" + plan)) {
        String[] words = route.split(" ", -1);
        byte[] body =
            words[0].equals("PUT") ? ANTARCTICA.getBytes(ISO_8859_1) : DropCsv.write(STRAYS);
        for (String query : List.of("?dry-run=true", "?dryrun", "?dryRun=false&dryRun=true")) {
          var request = ApiRequest.of(words[0], words[1] + query, "text/csv", body);
          assertThatThrownBy(() -> connection.send(request), route + query)
              .hasMessageContainingAll("400", "the query has 'dry");
        }
      }
      assertThat(drops(connection)).isEqualTo(8);
    }
  }

  @Test
  void aRetractionWhoseFileIsGoneIsClosedAsItStands() throws IOException {
    var hasher = new RowHasher();
    hasher.add(STRAYS);
    try (var cluster = TestCluster.up(directory.resolve("cluster"), 1, 1, "--single-copy");
        ClusterConnection connection = cluster.connect()) {
      var loads = new LoadClient(connection);
      Load load = loads.open(0, new LoadManifest("half", 4, 1, hasher.finish(), false));
      loads.save(0, "half", 1, STRAYS.select(1));
      new RemovalClient(connection, false).retract(load, 0, STRAYS.select(0));

      assertThat(run(cluster, "loads", "--close=half"))
          .contains("1 of 4 rows", "closed as it stood");

      assertThat(loads.listOpen(OptionalInt.empty())).isEmpty();
      assertThat(run(cluster, "retract", file("0.csv", STRAYS), "--load=half"))
          .contains("Retracted 1 drop");
    }
  }

  @Test
  void whatWasSavedOutsideTheAllowedAreaIsRestoredAndKeepsItsAnswer() throws IOException {
    Path area = Files.writeString(directory.resolve("area.json"), ANTARCTICA);
    Path strays = file("0.csv", STRAYS);
    Path backup = directory.resolve("backup");
    try (var old = TestCluster.up(directory.resolve("old"), 1, 1, "--single-copy");
        ClusterConnection connection = old.connect()) {
      new PartitionClient(connection).save(0, "a", STRAYS);
      run(old, "ingest", strays, "--load=strays");
      run(old, "backup", "--out", backup);
    }
    try (var fresh =
            TestCluster.up(
                directory.resolve("new"), 1, 1, "--single-copy", "--", "--allowed-area=" + area);
        ClusterConnection connection = fresh.connect()) {
      run(fresh, "restore", backup);
      var client = new PartitionClient(connection);
      assertThat(client.save(0, "a", STRAYS).drops()).isEqualTo(4);
      assertThat(run(fresh, "ingest", strays, "--load=strays")).contains("No row was new");
      assertThatThrownBy(() -> client.save(0, "b", STRAYS)).hasMessageContainingAll("400", "row 3");
      assertThat(drops(connection)).isEqualTo(8);
    }
  }

  @Test
  void nodesThatDifferInTheirAllowedAreaAreAProblem() throws IOException {
    Path area = Files.writeString(directory.resolve("area.json"), ANTARCTICA);
    try (var cluster = TestCluster.up(directory.resolve("cluster"), 3, 1)) {
      String last = cluster.nodes().getLast();
      var command = new ArrayList<>(cluster.node(last).command());
      command.add("--allowed-area=" + area);
      cluster.kill(last);
      Process node =
          new ProcessBuilder(command)
              .redirectErrorStream(true)
              .redirectOutput(directory.resolve("log").toFile())
              .start();
      try {
        cluster.awaitStatus(status ->
            assertThat(status.problems()).anyMatch(it -> it.contains("differ in --allowed-area")));
      } finally {
        node.destroyForcibly().onExit().join();
      }
    }
  }

  @Test
  void aPurgeTrimsALogThatHoldsTheRetractionOfALoadThatSavedNothing() throws IOException {
    double secret = -80.123456789012;
    Path home = directory.resolve("cluster");
    try (var cluster = TestCluster.up(home, 1, 1, "--single-copy");
        ClusterConnection connection = cluster.connect()) {
      Load load =
          new LoadClient(connection).open(0, new LoadManifest("l", 1, 1, "0".repeat(64), false));
      new RemovalClient(connection, false).retract(load, 0, Points.of(Space.GEO, secret, 40));
      assertThat(filesWith(secret, home)).isNotEmpty();

      run(cluster, "purge");

      assertThat(filesWith(secret, home)).isEmpty();
    }
  }

  /// As on a node that has changed machines, while the map has moved its replica elsewhere.
  @Test
  void aPurgeReportsAReplicaThatIsOnTheDiskAndDoesNotRun() throws IOException {
    Path home = directory.resolve("cluster");
    try (var cluster = TestCluster.up(home, 2, 1, "--single-copy");
        ClusterConnection connection = cluster.connect()) {
      var reports = new ArrayList<String>();
      for (var node : cluster.status().nodes()) {
        Path replica = home.resolve(node.id()).resolve("groups/partition-0");
        if (!Files.exists(replica)) {
          Files.write(
              Files.createDirectories(replica.resolve("incoming")).resolve("run"), new byte[1]);
          byte[] step =
              """
              {"round": "r", "points": [{"partition": 0, "removal": 2, "logIndex": 5}], "deleteForeign": false}
              """
                  .getBytes(ISO_8859_1);
          String path = "/v1/admin/nodes/%s/purge".formatted(node.id());
          byte[] reply =
              connection
                  .send(ApiRequest.of("POST", path, "application/json", step).conditional())
                  .body();
          reports.add(new String(reply, ISO_8859_1));
        }
      }
      assertThat(reports).singleElement().asString().contains("a replica that does not run");
    }
  }

  private Plan verifiedPlan(TestCluster cluster, String name, double seconds) throws IOException {
    Path out = directory.resolve(name);
    run(cluster, "plan", "-k", 6, "--seconds", seconds, "--out", out);
    run(cluster, "verify", out);
    return PlanFiles.read(out);
  }

  private static String run(TestCluster cluster, Object... arguments) {
    return CommandRun.depot(
            Stream.concat(Stream.of(arguments), Stream.of("--url", cluster.url())).toArray())
        .exits(0)
        .out();
  }

  /// Those of partition 0.
  private static long drops(ClusterConnection connection) throws IOException {
    var drops = new LongAdder();
    new PartitionClient(connection).exportCurrent(0, page -> drops.add(page.drops()));
    return drops.sum();
  }

  /// More than one batch, on a lattice, so that places repeat between files.
  private static Points usual(long seed) {
    return Points.of(
        Space.GEO,
        new SplittableRandom(seed)
            .ints(2 * USUAL_DROPS, 3000, 3200)
            .mapToDouble(it -> it / 100.0)
            .toArray());
  }

  private Path file(String name, Points drops) throws IOException {
    return Files.write(directory.resolve(name), DropCsv.write(drops));
  }
}
