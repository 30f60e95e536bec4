package depot.server;

import static depot.cli.CommandRun.depot;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import depot.client.ClusterConnection;
import depot.client.LookupClient;
import depot.client.PlanClient;
import depot.cluster.TestCluster;
import depot.formats.DropCsv;
import depot.formats.PlanFiles;
import depot.formats.SiteLookup;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Question;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/// Look-ups on three nodes, beside all that can change their answer.
class LookupIT {
  private static final Path EXAMPLES = Path.of(System.getProperty("depot.root"), "docs/examples");
  private static final Path DROPS = EXAMPLES.resolve("andorra-drops.csv");
  private static final String PLACE = "[[42.5, 1.52]]";
  private static final String NORTH =
      "{\"type\": \"Polygon\", \"coordinates\": [[[1, 42.55], [2, 42.55], [2, 43], [1, 43], [1, 42.55]]]}";

  @TempDir private Path directory;
  private TestCluster cluster;
  private Points places;
  private Path placesFile;
  private Path map;

  @AfterEach
  void stop() throws IOException {
    cluster.close();
  }

  @Test
  void lookUpsAreRightAndNeverStale() throws Exception {
    long plain = answersAsTheCommand("-k=5");
    long byRoad = answersAsTheCommand("-k=5", "--roads=andorra", "--name=roads");
    answersAsTheCommand("-k=5", "--cover=90%");
    answersAsTheCommand("-k=3", "--within", north());
    followsACapacity();
    theCommandsReadTheCluster();
    manyRowsGetOnePlan(plain);
    theUnnamedLatestIsTheSchedules();
    theLatestIsNeverStale();
    badRequestsAreRefused(plain);
    SiteLookup before = lookUp(byRoad, places);
    depot("backups", "take", url()).exits(0);
    aRestoreKeepsEachIdsAnswer(byRoad, before);
    aPurgedPlanIsNotAnswered();
  }

  @BeforeEach
  void start() throws IOException {
    map = directory.resolve("andorra.roads");
    depot("roads", "import", EXAMPLES.resolve("andorra.osm.pbf"), "--out", map).exits(0);
    Path config =
        Files.writeString(
            directory.resolve("depot.conf"),
            """
            nightly-at = %tR UTC
            nightly-question = {"k": 3, "seconds": 0, "name": "tonight"}
            """
                .formatted(LocalDateTime.now(ZoneOffset.UTC).minusMinutes(1)));
    cluster =
        TestCluster.up(
            directory.resolve("first"),
            3,
            1,
            "--",
            "--config",
            config.toString(),
            "--backup-every-hours=0",
            store());
    depot("ingest", DROPS, "--partition=0", url()).exits(0);
    depot("roads", "add", map, "--name=andorra", url()).exits(0);
    places =
        DropCsv.read("drops", Files.readAllBytes(DROPS))
            .concat(Points.of(Space.GEO, 42.53, 1.57, 0, 180, 90, 0));
    placesFile = Files.write(directory.resolve("places.csv"), DropCsv.write(places));
  }

  private long answersAsTheCommand(Object... question) throws IOException {
    long id = plan(question);
    boolean byRoad = List.of(question).contains("--roads=andorra");
    assertThat(territories(id + "").body()).isEqualTo(run(byRoad, "territories", out(), "--out=-"));
    List<String[]> rows = assigned(byRoad);
    for (String node : cluster.nodes()) {
      SiteLookup found = parsed(post(node, id + "/assign", Files.readString(placesFile)));
      assertThat(found.plan()).isEqualTo(id);
      assertThat(found.sites())
          .containsExactly(rows.stream().mapToLong(LookupIT::siteOf).toArray());
      assertThat(Arrays.stream(found.distances()).mapToObj(it -> Double.isNaN(it) ? "" : "" + it))
          .containsExactlyElementsOf(rows.stream().map(row -> row[3]).toList());
    }
    return id;
  }

  /// The command deals a shared box to several sites, so only nearly all rows agree.
  private void followsACapacity() throws IOException {
    long id = plan("-k=5", "--capacity=1.05x");
    List<String[]> rows = assigned(false);
    long[] sites = lookUp(id, places).sites();
    long[] nearest = lookUp(scoreOfThatPlan(), places).sites();
    assertThat(rows).hasSize(sites.length);
    assertThat(IntStream.range(0, sites.length).filter(it -> sites[it] != siteOf(rows.get(it))))
        .hasSizeLessThan(sites.length / 50);
    assertThat(IntStream.range(0, sites.length).filter(it -> sites[it] != nearest[it]))
        .hasSizeGreaterThan(sites.length / 20);
  }

  /// The plan in the directory has a capacity.
  private void theCommandsReadTheCluster() throws IOException {
    List<String> whole = run(false, "assign", out(), url(), "--out=-").lines().toList();
    assertThat(whole.getFirst())
        .isEqualTo("lat,lon,count,weight,date,partition,site,distance,siteWeight");
    Map<Long, Long> loads =
        whole.stream()
            .skip(1)
            .map(line -> line.split(",", -1))
            .collect(toMap(row -> Long.valueOf(row[6]), row -> Long.valueOf(row[8]), Long::sum));
    JsonNode sites = JsonMapper.shared().readTree(out().resolve("plan.json")).get("sites");
    assertThat(loads)
        .isEqualTo(
            sites
                .valueStream()
                .collect(toMap(it -> it.get("id").asLong(), it -> it.get("drops").asLong())));
    assertThat(run(false, "assign", out(), url(), "--share=1/2", "--out=-").lines())
        .isEqualTo(whole);
    assertThat(run(false, "assign", out(), url(), "--share=2/2", "--out=-").lines()).hasSize(1);

    Object[] report = {"score", out(), "--bands=5min", "--districts", north()};
    String overFiles = run(true, Stream.concat(Stream.of(report), Stream.of(DROPS)).toArray());
    assertThat(
            run(
                false,
                Stream.concat(Stream.of(report), Stream.of(url(), "--roads=andorra")).toArray()))
        .contains("north.geojson")
        .contains(
            overFiles.substring(
                overFiles.indexOf("The share of"), overFiles.indexOf("The demand")));
  }

  private long scoreOfThatPlan() throws IOException {
    depot("score", out(), "--out", directory.resolve("score"), url()).exits(0);
    return PlanFiles.read(directory.resolve("score")).id();
  }

  private void manyRowsGetOnePlan(long id) throws IOException {
    long[] once = lookUp(id, places).sites();
    int[] rows = IntStream.range(0, 300_000).map(row -> row % once.length).toArray();
    assertThat(
            Arrays.mismatch(
                lookUp(id, places.select(rows)).sites(),
                Arrays.stream(rows).mapToLong(row -> once[row]).toArray()))
        .isEqualTo(-1);
    assertThat(lookUp(id, places.select()).sites()).isEmpty();
  }

  private void theUnnamedLatestIsTheSchedules() throws IOException {
    try (ClusterConnection connection = cluster.connect()) {
      var plans = new PlanClient(connection);
      await().atMost(TestCluster.TIMEOUT).until(() -> plans.latest("tonight").isPresent());
      long whatIf = new PlanClient(connection).plan(Question.of(2, 0)).id();
      assertThat(new LookupClient(connection).assign(places).plan())
          .isEqualTo(plans.latest("tonight").orElseThrow().id())
          .isLessThan(whatIf);
    }
  }

  /// No node answers by an older plan than one that any client has heard of.
  private void theLatestIsNeverStale() throws Exception {
    var newest = new AtomicLong(plan("-k=2", "--name=weekly"));
    var done = new AtomicBoolean();
    var readers = new ArrayList<FutureTask<Boolean>>();
    for (String node : cluster.nodes()) {
      readers.add(
          new FutureTask<>(() -> {
            do {
              long known = newest.get();
              long id = parsed(post(node, "latest/assign?name=weekly", PLACE)).plan();
              assertThat(id).isGreaterThanOrEqualTo(known);
              newest.accumulateAndGet(id, Math::max);
            } while (!done.get());
            return true;
          }));
    }
    readers.forEach(Thread::startVirtualThread);
    try (ClusterConnection connection = cluster.connect()) {
      for (int k = 2; k < 8; k++) {
        long id = new PlanClient(connection).plan(Question.of(k, 0).withName("weekly")).id();
        newest.accumulateAndGet(id, Math::max);
      }
    } finally {
      done.set(true);
    }
    for (FutureTask<Boolean> reader : readers) {
      reader.get();
    }
    everyNodeAnswers(200, newest + "/assign");
    assertThat(send(cluster.nodes().getFirst(), "DELETE", "" + newest, "").statusCode())
        .isEqualTo(204);
    everyNodeAnswers(410, newest + "/assign");
    everyNodeAnswers(410, "latest/assign?name=weekly");
  }

  private void badRequestsAreRefused(long id) throws IOException {
    everyNodeAnswers(400, "latest/assign?nmae=weekly");
    everyNodeAnswers(400, "latest/assign?name=");
    everyNodeAnswers(400, id + "/assign?name=weekly");
    everyNodeAnswers(404, "latest/assign?name=other");
    everyNodeAnswers(404, id + "/assign?k=4");
    everyNodeAnswers(409, "latest/assign?atLeast=1000");
    assertThat(post(cluster.nodes().getFirst(), id + "/assign", "lat,lon\n1,2\n91,2\n").body())
        .contains("row 2 (line 3)")
        .doesNotContain("saved");
    assertThatThrownBy(() -> lookUp(id, Points.of(Space.euclidean(2), 1, 2)))
        .hasMessageContaining("space");
  }

  private void aPurgedPlanIsNotAnswered() throws IOException {
    long id = plan("-k=5", "--capacity=1.05x", "--name=boxes");
    everyNodeAnswers(200, "latest/assign?name=boxes");
    assertThat(territories(id + "").statusCode()).isEqualTo(200);
    depot("erase", "--within", north(), url()).exits(0);
    depot("purge", url()).exits(0);
    everyNodeAnswers(410, id + "/assign");
    everyNodeAnswers(410, "latest/assign?name=boxes");
    assertThat(territories(id + "").statusCode()).isEqualTo(410);
  }

  private void aRestoreKeepsEachIdsAnswer(long id, SiteLookup before) throws IOException {
    cluster.close();
    cluster =
        TestCluster.up(directory.resolve("second"), 3, 1, "--", "--backup-every-hours=0", store());
    everyNodeAnswers(404, id + "/assign");
    everyNodeAnswers(400, "latest/assign");
    depot("backups", "restore", "--take-over", url()).exits(0);
    assertThat(lookUp(id, places).toJson()).isEqualTo(before.toJson());
  }

  private void everyNodeAnswers(int status, String path) {
    for (String node : cluster.nodes()) {
      HttpResponse<String> reply = post(node, path, PLACE);
      assertThat(reply.statusCode()).as(reply.body()).isEqualTo(status);
    }
  }

  private HttpResponse<String> post(String node, String path, String body) {
    return send(node, "POST", path, body);
  }

  private HttpResponse<String> send(String node, String method, String path, String body) {
    return await()
        .atMost(TestCluster.TIMEOUT)
        .pollDelay(Duration.ZERO)
        .until(
            () -> cluster.send(node, method, "/v1/plans/" + path, body),
            reply -> reply.statusCode() != 503 && reply.statusCode() != 429);
  }

  private static SiteLookup parsed(HttpResponse<String> reply) {
    assertThat(reply.statusCode()).as(reply.body()).isEqualTo(200);
    return SiteLookup.fromJson(reply.body().getBytes(UTF_8));
  }

  private SiteLookup lookUp(long id, Points some) throws IOException {
    try (ClusterConnection connection = cluster.connect()) {
      return new LookupClient(connection).assign(id, some);
    }
  }

  private HttpResponse<String> territories(String id) {
    return send(cluster.nodes().getLast(), "GET", id + "/territories.geojson", "");
  }

  private String run(boolean byRoad, Object... command) {
    Stream<Object> roads = byRoad ? Stream.of("--roads", map) : Stream.empty();
    return depot(Stream.concat(Stream.of(command), roads).toArray()).exits(0).out();
  }

  private List<String[]> assigned(boolean byRoad) {
    return run(byRoad, "assign", out(), placesFile, "--out=-")
        .lines()
        .skip(1)
        .map(line -> line.split(",", -1))
        .toList();
  }

  private static long siteOf(String[] row) {
    return row[2].isEmpty() ? SiteLookup.NO_SITE : Long.parseLong(row[2]);
  }

  private long plan(Object... question) throws IOException {
    Stream<Object> usual = Stream.of("plan", "--seconds=0", "--out", out(), url());
    depot(Stream.concat(usual, Stream.of(question)).toArray()).exits(0);
    return PlanFiles.read(out()).id();
  }

  private Path north() throws IOException {
    return Files.writeString(directory.resolve("north.geojson"), NORTH);
  }

  private String store() throws IOException {
    return "--backup-store=" + Files.createDirectories(directory.resolve("backups"));
  }

  private Path out() {
    return directory.resolve("plan");
  }

  private String url() {
    return "--url=" + cluster.url();
  }
}
