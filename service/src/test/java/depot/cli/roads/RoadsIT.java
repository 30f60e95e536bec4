package depot.cli.roads;

import static depot.cli.CommandRun.depot;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import depot.RoadMaps;
import depot.cli.CommandRun;
import depot.client.ClusterConnection;
import depot.client.PartitionClient;
import depot.client.PlanClient;
import depot.client.RoadMapClient;
import depot.cluster.TestCluster;
import depot.formats.PlanFiles;
import depot.formats.RoadMapBlocks;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.ByRoad;
import depot.plan.Plan;
import depot.plan.Question;
import depot.plan.RoadMap;
import depot.roads.StopPages;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.SplittableRandom;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// One cluster goes through the life of a map.
class RoadsIT {
  private static final Path EXAMPLES = Path.of(System.getProperty("depot.root"), "docs/examples");
  private static final Path DROPS = EXAMPLES.resolve("andorra-drops.csv");
  private static final String NORTH =
      "{\"type\": \"Polygon\", \"coordinates\": [[[1, 42.55], [2, 42.55], [2, 43], [1, 43], [1, 42.55]]]}";

  @TempDir private Path directory;
  private TestCluster cluster;
  private ClusterConnection connection;
  private Path file;
  private RoadMap map;
  private int batches;

  @BeforeEach
  void start() throws IOException {
    file = directory.resolve("andorra.roads");
    depot("roads", "import", EXAMPLES.resolve("andorra.osm.pbf"), "--out", file).exits(0);
    map = RoadMaps.read(file);
    Path config =
        Files.writeString(
            directory.resolve("depot.conf"),
            """
            nightly-at = %tR UTC
            nightly-question = {"k": 3, "seconds": 0, "roads": "andorra", "name": "nightly"}
            """
                .formatted(LocalDateTime.now(ZoneOffset.UTC).minusMinutes(1)));
    cluster = TestCluster.up(directory.resolve("first"), 3, 2, "--", "--config", config.toString());
    connection = cluster.connect();
  }

  @AfterEach
  void stop() throws IOException {
    connection.close();
    cluster.close();
  }

  @Test
  void plansByRoadStayRightUnderTrafficFaultsAndAnErasure() throws Exception {
    addTheMap();
    everyClientIsAnswered();
    planUnderTraffic("-k=4");
    planUnderTraffic("--radius=10min", "--direction=to", "--within", north());
    loseTheFirstPlanner();
    String dryRun = depot("erase", "--within", north(), "--dry-run", url()).exits(0).err();
    String expect = dryRun.replaceFirst("(?s).*--expect (\\d+).*", "--expect=$1");
    depot("erase", "--within", north(), expect, url()).exits(0);
    assertThat(planAndVerify("-k=4", "--seconds=0").movement()).isNotNull();
    loseEveryCopyOfTheStops();
    dropsOffTheMapAreCountedAndNotLogged();
    restoreIntoANewCluster();
  }

  private void restoreIntoANewCluster() throws IOException {
    Path backup = directory.resolve("backup");
    depot("backup", "--out", backup, url()).exits(0);
    cluster.close();
    cluster = TestCluster.up(directory.resolve("second"), 3, 2);
    depot("restore", backup, url()).exits(0);
    plan("-k=2,3", "--seconds=0", "--off-map=skip").exits(0);
    depot("roads", "remove", "andorra", url()).exits(0);
    assertThat(depot("roads", "list", url()).exits(0).out()).isEmpty();
    assertThat(plan("-k=2").exits(1).err()).contains("has no road map");
    depot("verify", out().resolve("2"), "--roads", file, url()).exits(0);
  }

  private void addTheMap() throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length - 1]++;
    Path damaged = Files.write(directory.resolve("damaged.roads"), bytes);
    assertThat(depot("roads", "add", damaged, "--name=andorra", url()).exits(1).err())
        .contains("damaged");
    depot("roads", "add", DROPS, "--name=andorra", url()).complains("not a road map");
    depot("roads", "add", file, "--name=a/b", url()).complains("letters");
    depot("roads", "add", file, "--name=andorra", url()).exits(0);
    assertThat(depot("roads", "list", url()).exits(0).out())
        .containsOnlyOnce("andorra")
        .contains(map.hash());
    depot("ingest", Files.copy(DROPS, directory.resolve("0.csv")), url()).exits(0);
  }

  private void everyClientIsAnswered() throws IOException {
    Path depots = EXAMPLES.resolve("andorra-depots.csv");
    Path overFiles = directory.resolve("over-files");
    depot("score", depots, DROPS, "--roads", file, "--out", overFiles).exits(0);
    depot("score", depots, "--roads", file, "--out", out(), url()).exits(0);
    assertThat(PlanFiles.read(out()).radius()).isEqualTo(PlanFiles.read(overFiles).radius());
    assertThat(Files.readString(out().resolve("sites.csv"))).contains("minutes", "OpenStreetMap");
    Path compared = directory.resolve("compared");
    assertThat(depot("compare", overFiles, out(), "--out", compared, url()).exits(0).out())
        .contains(" min");

    String question = "{\"radius\": \"30min\", \"seconds\": 0, \"roads\": \"andorra\"}";
    assertThat(cluster.send("node-00", "POST", "/v1/plans", question).body())
        .contains(map.hash(), "1800");
    await()
        .atMost(TestCluster.TIMEOUT)
        .ignoreExceptions()
        .until(() ->
            connection
                .getJson("/v1/plans/latest?name=nightly")
                .at("/roads/hash")
                .asString()
                .equals(map.hash()));
    assertThat(connection.getJson("/v1/plans").findValues("byRoad")).hasSize(3);

    String progress =
        await()
            .atMost(TestCluster.TIMEOUT)
            .until(
                () -> plan("-k=99", "--seconds=1.5", "--fresh").exits(0).err(),
                it -> it.contains("s: radius"));
    assertThat(progress).containsPattern("s: radius [0-9.]+ (min|s)\\b");
  }

  private void planUnderTraffic(Object... options) throws Exception {
    Object[] timed = Stream.concat(Stream.of(options), Stream.of("--seconds=2")).toArray();
    long saved = save();
    var planning = new FutureTask<>(() -> planAndVerify(timed));
    Thread.startVirtualThread(planning);
    while (!planning.isDone()) {
      var _ = save();
    }
    assertThat(planning.get().coverage().versionOf(1)).isGreaterThanOrEqualTo(saved);
  }

  /// It holds replicas and a copy of the map too.
  private void loseTheFirstPlanner() throws Exception {
    var seen = new AtomicBoolean();
    var killing =
        new FutureTask<>(() -> {
          await()
              .atMost(TestCluster.TIMEOUT)
              .until(() -> !connection.getJson("/v1/requests").path("requests").isEmpty());
          seen.set(true);
          cluster.kill("node-01");
          return true;
        });
    Thread.startVirtualThread(killing);
    // A whole request may pass between two looks at the list.
    while (!seen.get() && !killing.isDone()) {
      planUnderTraffic("-k=100");
    }
    assertThat(killing.get()).isTrue();
    cluster.wipe("node-01");
    cluster.start("node-01");
    cluster.awaitHealthy();
    assertThat(connection.getJson("/v1/roads").at("/maps/0/holders")).hasSize(3);
  }

  private void loseEveryCopyOfTheStops() throws IOException {
    for (String node : cluster.nodes()) {
      for (StopPages.Page page : map.stopIndex().pages()) {
        Files.delete(Path.of(cluster.node(node).dir(), "roads", RoadMapBlocks.idOf(page.encode())));
      }
    }
    var _ = save();
    assertThat(plan("-k=4", "--seconds=0", "--off-map=skip").exits(1).err())
        .contains("no replica of partitions");
    assertThat(cluster.status().problems()).anyMatch(problem -> problem.contains(map.hash()));
    var _ = new RoadMapClient(connection).add(file, "andorra");
    Question question = Question.of(4, 0).withRoads(ByRoad.named("andorra"));
    assertThat(new PlanClient(connection).ask(question).await(_ -> {}).dropsLeftOut()).isZero();
  }

  private void dropsOffTheMapAreCountedAndNotLogged() throws IOException {
    var _ = new PartitionClient(connection).save(0, "far", Points.of(Space.GEO, 41.123456, 2));
    assertThat(plan("-k=4", "--seconds=0").exits(1).err()).contains("off the map");
    assertThat(planAndVerify("-k=4", "--seconds=0", "--off-map=skip").dropsLeftOut()).isEqualTo(1);
    for (String node : cluster.nodes()) {
      assertThat(Files.readString(Path.of(cluster.node(node).log()))).doesNotContain("41.123456");
    }
  }

  private long save() throws IOException {
    int[] stops = map.stopIndex().stops();
    int[] some =
        new SplittableRandom(batches).ints(50, 0, stops.length).map(it -> stops[it]).toArray();
    return new PartitionClient(connection)
        .save(1, "batch-" + batches++, map.graph().places(some))
        .version();
  }

  private Plan planAndVerify(Object... options) throws IOException {
    plan(options).exits(0);
    assertThat(depot("verify", out(), url()).exits(0).out()).contains("Verified", "drive times");
    return PlanFiles.read(out());
  }

  private CommandRun plan(Object... options) {
    return depot(
        Stream.concat(
                Stream.of("plan", "--roads=andorra", "--out", out(), url()), Stream.of(options))
            .toArray());
  }

  private Path north() throws IOException {
    return Files.writeString(directory.resolve("north.json"), NORTH);
  }

  private Path out() {
    return directory.resolve("plan");
  }

  private String url() {
    return cluster.nodes().stream()
        .map(node -> cluster.url(node).toString())
        .collect(Collectors.joining(",", "--url=", ""));
  }
}
