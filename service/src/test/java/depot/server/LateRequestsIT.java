package depot.server;

import static depot.formats.RequestIntegrity.REVISION_HEADER;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import depot.cli.CommandRun;
import depot.client.ApiRequest;
import depot.client.ClusterConnection;
import depot.client.LoadClient;
import depot.client.PartitionClient;
import depot.client.PlanClient;
import depot.client.RemovalClient;
import depot.client.RoadMapClient;
import depot.cluster.TestCluster;
import depot.formats.RoadMapBlocks;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.load.Load;
import depot.load.LoadManifest;
import depot.plan.Question;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/// Our clients make every change that `/openapi.json` has, and then later ones, through a proxy
/// that keeps their requests. After a restart, each is delivered again, and must change nothing,
/// with its revision or without.
class LateRequestsIT {
  private static final String NODE = "node-00";
  private static final String SPARE = "node-01";
  private static final String SOUTH =
      "{\"type\": \"Polygon\", \"coordinates\": [[[0, -80], [9, -80], [9, -60], [0, -60], [0, -80]]]}";
  private static final Points SOUTHERN = Points.of(Space.GEO, -70, 5);
  private static final Points NORTHERN = Points.of(Space.GEO, 40, -100);

  /// The operations whose id is remembered, or that nothing can undo.
  private static final Set<String> NEED_NO_REVISION =
      Set.of(
          "saveBatch",
          "saveLoadBatch",
          "retractBatch",
          "expire",
          "putRoadBlock",
          "openRestore",
          "openRestoredShards",
          "stageImage",
          "installImage",
          "askForPlan",
          "deletePlan",
          "withdrawRequest",
          "beginPurge",
          "addPartitions",
          "splitPartition",
          "beginRestore");

  private static final Set<String> HOP_HEADERS =
      Set.of("host", "content-length", "connection", "transfer-encoding");

  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final List<HttpRequest> changes = new CopyOnWriteArrayList<>();

  /// The requests that got a 412, and then a 428 with the same revision when sent without one.
  private final List<HttpRequest> refusedWithoutRevision = new CopyOnWriteArrayList<>();

  /// Each takes the next request that names a revision, in the node's place.
  private final Queue<Interceptor> interceptors = new ConcurrentLinkedQueue<>();

  @TempDir private Path directory;
  private TestCluster cluster;
  private HttpServer proxy;
  private long newestPlan;
  private ClusterConnection connection;

  private interface Interceptor {
    int statusFor(HttpRequest request) throws IOException;
  }

  @BeforeEach
  void start() throws IOException {
    cluster =
        TestCluster.up(
            directory.resolve("new"),
            1,
            2,
            "--single-copy",
            "--",
            "--backup-every-hours=0",
            "--backup-store",
            Files.createDirectory(directory.resolve("store")).toString());
    proxy = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    proxy.createContext("/", this::relay);
    proxy.setExecutor(Thread::startVirtualThread);
    proxy.start();
    connection = ClusterConnection.to(proxyUrl());
  }

  @AfterEach
  void stop() throws IOException {
    cluster.close();
    connection.close();
    proxy.stop(0);
    http.shutdownNow();
  }

  @Test
  void noRequestChangesAnythingWhenItArrivesAgain() throws IOException {
    foundAgain();
    eraseBeforeARestoreAndGrowth();
    changeBatchesAndLoads();
    changeRoads();
    administer();
    askQuestions();
    changeNodes();
    depot("admin", "split", "--partition=1", "--leaves=2");
    assertEveryRouteWasUsed();

    cluster.kill(NODE);
    cluster.start(NODE);
    cluster.awaitStatus(status -> assertThat(status.partitions()).hasSize(4));
    List<String> before = state();
    for (HttpRequest copy : changes) {
      var _ = deliver(copy);
      assertThat(state()).as("after a copy of %s %s", copy, copy.headers()).isEqualTo(before);
      if (copy.headers().firstValue(REVISION_HEADER).isPresent()
          && !copy.uri().getPath().equals("/v1/plans")) {
        var _ = deliver(withoutRevision(copy));
        assertThat(state()).as("after %s without its revision", copy).isEqualTo(before);
      }
    }
    assertThat(new PlanClient(connection).plan(Question.of(1, 0)).id()).isEqualTo(newestPlan + 1);
  }

  /// The other tests' clients name a revision, or follow a 428, and so would not notice one.
  @Test
  void batchesQuestionsAndALoadsFirstOpeningNeedNoRevision() {
    String load = "/v1/partitions/0/loads/monday";
    String manifest =
        "{\"rows\": 2, \"batchRows\": 1, \"sha256\": \"%s\"}".formatted("a".repeat(64));

    assertThat(statusWithoutRevision("PUT", "/v1/partitions/0/batches/a", "[[1, 2]]"))
        .isEqualTo(200);
    assertThat(statusWithoutRevision("PUT", load, manifest)).isEqualTo(200);
    assertThat(statusWithoutRevision("PUT", load + "/batches/0", "[[3, 4]]")).isEqualTo(200);
    assertThat(statusWithoutRevision("PUT", load, manifest)).as("resuming it").isEqualTo(200);
    assertThat(statusWithoutRevision("POST", "/v1/plans", "{\"k\": 1, \"seconds\": 0}"))
        .isEqualTo(201);
    assertThat(statusWithoutRevision("POST", load + "/close", "")).isEqualTo(428);
  }

  private int statusWithoutRevision(String method, String path, String body) {
    return deliver(
            HttpRequest.newBuilder(cluster.url(NODE).resolve(path))
                .header("Content-Type", "application/json")
                .method(method, HttpRequest.BodyPublishers.ofString(body))
                .build())
        .statusCode();
  }

  /// UL1. The second run finds a drop in only one partition.
  @Test
  void anErasureThatWasRunAgainUnderAnotherIdTakesNoLaterDrop() throws IOException {
    depot("admin", "add-partitions", 1);
    new PartitionClient(connection).save(0, "earlier", SOUTHERN);
    depot("erase", "--within", write("south.json", SOUTH), "--id=second");
    List<HttpRequest> firstRun =
        changes.stream()
            .filter(it -> it.uri().getPath().endsWith("/second"))
            .map(it ->
                HttpRequest.newBuilder(it, (name, _) -> !name.equalsIgnoreCase("Depot-Path"))
                    .uri(it.uri().resolve("first"))
                    .build())
            .toList();
    saveEverywhere("later", SOUTHERN);
    List<String> before = state();
    assertThat(firstRun).map(copy -> deliver(copy).statusCode()).containsOnly(412);
    assertThat(firstRun).map(copy -> deliver(withoutRevision(copy)).statusCode()).containsOnly(428);
    cluster.down();
    cluster.upAgain();
    assertThat(firstRun).map(copy -> deliver(copy).statusCode()).containsOnly(412);
    assertThat(state()).isEqualTo(before);
  }

  /// UL2.
  @Test
  void aChangeWhoseReplyIsLostIsNotMadeAgainAfterAnotherHasUndoneIt() throws IOException {
    Path fast = roadMap(60);
    Path slow = roadMap(600);
    try (ClusterConnection direct = cluster.connect()) {
      var roads = new RoadMapClient(connection);
      var another = new RoadMapClient(direct);
      interceptors.add(request -> deliver(request).statusCode() == 200 ? 502 : 400);
      roads.add(fast, "city");
      for (ThrowingCallable change :
          List.<ThrowingCallable>of(() -> roads.remove("city"), () -> roads.add(fast, "city"))) {
        var confirmed = new CompletableFuture<String>();
        interceptors.add(request -> {
          var _ = deliver(request);
          confirmed.complete(another.add(slow, "city").hash());
          return 502;
        });
        assertThatThrownBy(change).hasMessageContaining("undone by another");
        assertThat(json(get("/v1/roads/city")).path("hash").asString()).isEqualTo(confirmed.join());
      }
    }
  }

  /// UL7. The only node cannot be drained, until another has joined.
  @Test
  void aCopyOfARefusedCommandDoesNothingOnceItsObstacleIsGone() throws IOException {
    assertThatThrownBy(() -> send("POST", "/v1/admin/nodes/%s/drain".formatted(NODE), ""))
        .hasMessageContaining("409");
    cluster.upAgain("--nodes", "2");
    assertThat(deliver(changes.getLast()).statusCode()).isEqualTo(412);
  }

  /// UF3.
  @Test
  void norDoesACopyFromAnEarlierRunOfIt() {
    String lost = "/v1/admin/nodes/%s/lost?acceptRisk=true".formatted(NODE);
    HttpRequest askingForTheRevision =
        HttpRequest.newBuilder(cluster.url(NODE).resolve(lost.replace("lost", "activate")))
            .header("Depot-If-Revision", "0")
            .POST(HttpRequest.BodyPublishers.noBody())
            .build();
    long earlier = json(deliver(askingForTheRevision)).get("revision").asLong();
    assertThatThrownBy(() -> send("POST", lost, "")).hasMessageContaining("is answering");
    assertThat(json(deliver(askingForTheRevision)).get("revision").asLong()).isGreaterThan(earlier);
  }

  private void foundAgain() throws IOException {
    cluster.kill(NODE);
    cluster.wipe(NODE);
    cluster.start(NODE);
    depot("init");
    cluster.awaitHealthy();
  }

  private void eraseBeforeARestoreAndGrowth() throws IOException {
    Path area = write("south.json", SOUTH);
    Path backup = directory.resolve("backup");
    try (var old = TestCluster.up(directory.resolve("old"), 1, 1, "--single-copy")) {
      old.send(NODE, "PUT", "/v1/partitions/0/batches/old", "lat,lon\n-70,5\n10,10\n");
      CommandRun.depot("erase", "--within", area, "--id=first", "--url", old.url()).exits(0);
      old.split(0, 2);
      CommandRun.depot("backup", "--out", backup, "--url", old.url()).exits(0);
    }
    depot("restore", backup);
    depot("erase", "--within", area, "--id=second");
    depot("admin", "add-partitions", 1);
    saveEverywhere("between", SOUTHERN);

    for (String id : List.of("--id=first", "--id=second")) {
      CommandRun repeat = CommandRun.depot("erase", "--within", area, id, "--url", cluster.url());
      assertThat(repeat.exits(1).out()).contains("Erased 0 drops");
      assertThat(repeat.err()).contains("still has 3 drops");
    }
    assertThat(depot("erase", "--within", area, "--id=third")).contains("Erased 3 drops");
    saveEverywhere("later", SOUTHERN);
  }

  private void saveEverywhere(String id, Points drops) throws IOException {
    for (int partition = 0; partition < 3; partition++) {
      new PartitionClient(connection).save(partition, id, drops);
    }
  }

  private void changeBatchesAndLoads() throws IOException {
    var removals = new RemovalClient(connection, false);
    assertThatThrownBy(() -> removals.retract(0, "unsaved", NORTHERN)).hasMessageContaining("404");
    var batches = new PartitionClient(connection);
    assertThatThrownBy(() -> batches.save(0, "unsaved", NORTHERN))
        .hasMessageContaining("retracted before it arrived");
    batches.save(1, "unsaved", NORTHERN);
    batches.save(2, "unsaved", NORTHERN);
    batches.save(0, "saved", NORTHERN);
    removals.retract(1, "unsaved", NORTHERN);
    depot("expire", "--before=2020-01");

    var loads = new LoadClient(connection);
    for (String id : List.of("closed", "resumed", "retracted")) {
      var manifest = new LoadManifest(id, 2, 1, RoadMapBlocks.idOf(id.getBytes(UTF_8)), false);
      loads.open(0, manifest);
      loads.save(0, id, 0, Points.of(Space.GEO, 20, id.length()));
      assertThat(loads.close(0, id).isOpen()).isFalse();
      assertThat(loads.open(0, manifest).isOpen()).isTrue();
    }
    depot("loads", "--close=closed");
    var closed = new LoadManifest("closed-early", 2, 1, RoadMapBlocks.idOf(new byte[2]), false);
    loads.open(0, closed);
    loads.close(0, closed.id());
    loads.openToRetract(0, closed);
    var halfRetracted = new LoadManifest("half", 3, 1, RoadMapBlocks.idOf(new byte[1]), false);
    Load half = loads.openToRetract(0, halfRetracted);
    loads.save(0, "half", 0, NORTHERN);
    loads.save(0, "half", 1, NORTHERN);
    loads.close(0, "half");
    removals.retract(half, 0, NORTHERN);
    var takenUp = new LoadManifest("taken-up", 3, 1, RoadMapBlocks.idOf(new byte[3]), false);
    Load resumed = loads.open(0, takenUp);
    for (int index = 0; index < 3; index++) {
      loads.save(0, takenUp.id(), index, NORTHERN);
    }
    removals.retract(resumed, 0, NORTHERN);
    loads.close(0, takenUp.id());
    removals.retract(resumed, 1, NORTHERN);
    Load retracted = loads.find(0, "retracted").orElseThrow();
    removals.retract(retracted, 0, Points.of(Space.GEO, 20, retracted.id().length()));
  }

  private void changeRoads() throws IOException {
    var roads = new RoadMapClient(connection);
    for (int seconds : List.of(60, 600)) {
      roads.remove("city");
      roads.add(roadMap(seconds), "city");
    }
    assertThat(roads.list()).hasSize(1);
  }

  private Path roadMap(int seconds) throws IOException {
    Path vertices = write("vertices.csv", "id,lat,lon\n1,40,-100\n2,40.01,-100\n");
    Path arcs = write("arcs.csv", "from,to,seconds\n1,2,%1$s\n2,1,%1$s\n".formatted(seconds));
    Path map = directory.resolve(seconds + ".roads");
    CommandRun.depot("roads", "import", "--vertices", vertices, "--arcs", arcs, "--out", map)
        .exits(0);
    return map;
  }

  /// A second loss takes several faults; `RecordedCutsTest` has one.
  private void administer() throws IOException {
    depot("admin", "add-partitions", 1);
    send("POST", "/v1/admin/restore/begin", "{\"partitions\": [3]}");
    send("POST", "/v1/admin/restore/abandon?acceptRisk=true", "");
    send("POST", "/v1/admin/losses/accept?acceptRisk=true", "{\"partitions\": [3]}");
    depot("purge");
    depot("backups", "take");
  }

  private void askQuestions() throws IOException {
    Path area = write("east.json", SOUTH.replace("-80", "60").replace("-60", "80"));
    Object[] question = {
      "plan",
      "-k=1",
      "--seconds=0",
      "--within",
      area,
      "--out",
      directory.resolve("plan"),
      "--url",
      proxyUrl()
    };
    assertThat(CommandRun.depot(question).exits(1).err()).contains("422");
    new PartitionClient(connection).save(0, "answerable", Points.of(Space.GEO, 70, 5));

    var plans = new PlanClient(connection);
    send("DELETE", "/v1/plans/" + plans.plan(Question.of(1, 0)).id(), "");
    plans.ask(Question.of(2, 3600)).withdraw();
    newestPlan = plans.plan(Question.of(99, 0)).id();
    // A new purge would withdraw that plan.
    depot("erase", "--within", area);
  }

  private void changeNodes() throws IOException {
    cluster.upAgain("--nodes", "2");
    depot("admin", "remove", SPARE);
    cluster.kill(SPARE);
    depot("admin", "activate", SPARE);
    depot("admin", "lost", SPARE, "--accept-risk");
    changes.stream()
        .filter(copy -> copy.uri().getPath().endsWith("/activate"))
        .forEach(copy -> assertThat(deliver(copy).statusCode()).isEqualTo(412));
    depot("admin", "activate", SPARE);
  }

  /// Each either refuses a request without a revision, or is known to need none.
  private void assertEveryRouteWasUsed() {
    for (var path : json(get("/openapi.json")).get("paths").properties()) {
      String pattern = path.getKey().replaceAll("\\{\\w+}", "[^/]+");
      for (String method : path.getValue().propertyNames()) {
        if (!method.equals("get")) {
          JsonNode operation = path.getValue().get(method);
          boolean needsRevision =
              !NEED_NO_REVISION.contains(operation.get("operationId").asString());
          assertThat(operation.get("responses").has("428"))
              .as("whether %s %s describes a 428", method, path.getKey())
              .isEqualTo(needsRevision);
          assertThat(needsRevision ? refusedWithoutRevision : changes)
              .as(
                  "this test must send %s %s%s",
                  method, path.getKey(), needsRevision ? ", and get 428" : "")
              .anyMatch(it ->
                  it.method().equalsIgnoreCase(method) && it.uri().getPath().matches(pattern));
        }
      }
    }
  }

  /// A request is read before the plans, since it may become one.
  private List<String> state() {
    var state = new ArrayList<String>();
    for (String path :
        List.of(
            "requests",
            "plans",
            "loads",
            "partitions",
            "partitions/0/drops",
            "partitions/1/drops",
            "partitions/2/drops")) {
      HttpResponse<byte[]> reply = get("/v1/" + path);
      assertThat(reply.headers().firstValue("Cache-Control")).as(path).hasValue("no-store");
      state.add(new String(reply.body(), UTF_8));
    }
    JsonNode backups = json(get("/v1/admin/backups"));
    state.add(backups.findValues("id") + " " + backups.findValues("drops"));
    JsonNode roads = json(get("/v1/roads"));
    state.add(roads.findValues("hash") + " " + roads.findValues("names"));
    JsonNode status = json(get("/v1/status"));
    state.add(status.findValues("standing") + " " + status.path("removed"));
    return state;
  }

  private HttpResponse<byte[]> get(String path) {
    HttpResponse<byte[]> reply =
        deliver(HttpRequest.newBuilder(cluster.url(NODE).resolve(path)).build());
    assertThat(reply.statusCode()).as(path).isEqualTo(200);
    return reply;
  }

  /// Until the node has dealt with it.
  private HttpResponse<byte[]> deliver(HttpRequest request) {
    return await(request.toString())
        .atMost(TestCluster.TIMEOUT)
        .pollDelay(Duration.ZERO)
        .pollInSameThread()
        .until(
            () -> exchange(request),
            reply ->
                reply.statusCode() < 429
                    && !(reply.statusCode() == 202 && request.method().equals("PUT")));
  }

  private HttpResponse<byte[]> exchange(HttpRequest request) {
    return http.sendAsync(request, HttpResponse.BodyHandlers.ofByteArray()).join();
  }

  private void relay(HttpExchange call) throws IOException {
    try (call) {
      var request =
          HttpRequest.newBuilder(cluster.url(NODE).resolve(call.getRequestURI()))
              .method(
                  call.getRequestMethod(),
                  HttpRequest.BodyPublishers.ofByteArray(call.getRequestBody().readAllBytes()));
      call.getRequestHeaders()
          .forEach((name, values) -> {
            if (isRelayed(name)) {
              request.header(name, values.getFirst());
            }
          });
      if (!call.getRequestMethod().equals("GET")) {
        changes.add(request.build());
      }
      if (call.getRequestHeaders().getOrDefault("Depot-If-Revision", List.of()).stream()
              .anyMatch(it -> !it.equals("0"))
          && !interceptors.isEmpty()) {
        call.getResponseHeaders()
            .add("Depot-Identity", call.getRequestHeaders().getFirst("Depot-Identity"));
        call.sendResponseHeaders(interceptors.remove().statusFor(request.build()), -1);
        return;
      }
      HttpResponse<byte[]> reply = exchange(request.build());
      if (reply.statusCode() == 412) {
        HttpResponse<byte[]> bare = exchange(withoutRevision(request.build()));
        if (bare.statusCode() == 428
            && json(bare).get("revision").equals(json(reply).get("revision"))) {
          refusedWithoutRevision.add(request.build());
        }
      }
      call.getResponseHeaders().putAll(reply.headers().map());
      call.getResponseHeaders().keySet().removeIf(name -> !isRelayed(name));
      call.sendResponseHeaders(
          reply.statusCode(), reply.body().length == 0 ? -1 : reply.body().length);
      if (reply.body().length > 0) {
        call.getResponseBody().write(reply.body());
      }
    }
  }

  private static HttpRequest withoutRevision(HttpRequest request) {
    return HttpRequest.newBuilder(request, (name, _) -> !name.equalsIgnoreCase(REVISION_HEADER))
        .build();
  }

  /// A client that learns of a leader would go round the proxy.
  private static boolean isRelayed(String header) {
    return !HOP_HEADERS.contains(header.toLowerCase(Locale.ROOT))
        && !header.equalsIgnoreCase(PartitionClient.LEADER_HEADER);
  }

  private URI proxyUrl() {
    return URI.create("http://127.0.0.1:" + proxy.getAddress().getPort());
  }

  private void send(String method, String path, String body) throws IOException {
    connection.send(
        ApiRequest.of(method, path, "application/json", body.getBytes(UTF_8)).conditional());
  }

  private String depot(Object... arguments) {
    return CommandRun.depot(
            Stream.concat(Stream.of(arguments), Stream.of("--url", proxyUrl())).toArray())
        .exits(0)
        .out();
  }

  private Path write(String name, String text) throws IOException {
    return Files.writeString(directory.resolve(name), text);
  }

  private static JsonNode json(HttpResponse<byte[]> reply) {
    return JsonMapper.shared().readTree(reply.body());
  }
}
