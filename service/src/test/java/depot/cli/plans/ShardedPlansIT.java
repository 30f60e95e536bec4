package depot.cli.plans;

import static depot.cli.CommandRun.depot;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import depot.client.BatchAcknowledgment;
import depot.client.ClusterConnection;
import depot.client.PartitionClient;
import depot.cluster.TestCluster;
import depot.cluster.membership.MissingPartitions;
import depot.formats.PlanFiles;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Coverage;
import depot.plan.Plan;
import depot.plan.ShardId;
import depot.store.DurableFiles;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/// Plans, exports and verification over partitions that split.
@SuppressWarnings("NullAway.Init") // Each test starts a cluster of its own size.
class ShardedPlansIT {
  private static final Path EXAMPLES = Path.of(System.getProperty("depot.root"), "docs/examples");
  private static final String NORTH =
      "{\"type\": \"Polygon\", \"coordinates\": [[[1, 42.55], [2, 42.55], [2, 43], [1, 43], [1, 42.55]]]}";

  @TempDir private Path directory;
  private TestCluster cluster;
  private ClusterConnection connection;
  private final Queue<BatchAcknowledgment> acknowledged = new ConcurrentLinkedQueue<>();
  private final AtomicLong batches = new AtomicLong();
  private int plans;

  @AfterEach
  void stop() throws IOException {
    connection.close();
    cluster.close();
  }

  @Test
  void plansHoldEveryAcknowledgedBatchOnceWhileShardsSplitAndNodesDie() throws Exception {
    start(5, "--split-at=64kB");
    save(0, 10);
    save(1, 10);
    var stop = new AtomicBoolean();
    var writer =
        new FutureTask<>(() -> {
          while (!stop.get()) {
            save(0, drops() < 120_000 ? 300 : 1);
            Thread.sleep(20);
          }
          return null;
        });
    Thread.startVirtualThread(writer);
    try {
      Plan last = planUntil(planAndVerify("--seconds=0"), 3);
      for (String node : List.of("node-00", "node-03")) {
        cluster.kill(node);
        last = planAfter(last);
        cluster.start(node);
        last = planAfter(last);
        cluster.awaitStatus(status ->
            assertThat(status.partitions().getFirst().raftGroups())
                .allMatch(it -> it.state().equals("healthy")));
      }
      planUntil(last, 7);
    } finally {
      stop.set(true);
    }
    writer.get();

    assertThat(planAndVerify("--seconds=0.5").coverage().drops()).isEqualTo(drops());
  }

  @Test
  void everyReaderSeesTheWholeOfASplitPartition() throws IOException {
    start(3);
    save(0, 50);
    save(1, 50);
    Plan unsplit = planAndVerify("--seconds=0");
    Path before = lastPlan();
    cluster.split(0, 4);
    for (int batch = 0; batch < 30; batch++) {
      save(0, 50);
    }
    // Over a page.
    save(0, 70_000);
    Plan plan = planAndVerify("--seconds=0");
    Path after = lastPlan();
    long held = plan.coverage().drops() - 50;
    save(0, 7);

    assertThat(plan.coverage().entriesOf(0)).hasSize(7);
    depot("verify", before, url()).exits(0);
    for (int share = 1; share <= 3; share++) {
      depot("verify", after, url(), "--share=%s/3".formatted(share)).exits(0);
    }
    depot("verify", after, url(), "--join").exits(0);
    assertThat(exported(plan.coverage().versionOf(0))).isEqualTo(held);
    assertThat(exported(unsplit.coverage().versionOf(0))).isEqualTo(50);
    var current = new AtomicLong();
    assertThat(client().exportCurrent(0, page -> current.addAndGet(page.drops())))
        .isEqualTo(plan.coverage().versionOf(0) + 1);
    assertThat(current).hasValue(held + 7);
    assertThat(get("drops?version=" + (plan.coverage().versionOf(0) - 1)).statusCode())
        .isEqualTo(410);
    assertThat(get("drops?shard=3").headers().firstValue("Depot-Shard")).contains("3");
    assertThat(get("drops?shard=7").statusCode()).isEqualTo(404);
    assertThat(get("drops?shard=x").statusCode()).isEqualTo(400);
    assertThat(
            depot("compare", before, after, "--out", directory.resolve("compared"), url())
                .exits(0)
                .out())
        .contains("%,d".formatted(drops()));

    Path north = Files.writeString(directory.resolve("north.json"), NORTH);
    Plan scoped = planAndVerify("--seconds=0", "--only=0", "--within=" + north);
    assertThat(scoped.coverage().drops() + scoped.dropsLeftOut()).isEqualTo(held + 7);
    Path scored = directory.resolve("scored");
    depot("score", after.resolve("sites.csv"), "--out", scored, url()).exits(0);
    depot("verify", scored, url()).exits(0);

    Path map = directory.resolve("andorra.roads");
    depot("roads", "import", EXAMPLES.resolve("andorra.osm.pbf"), "--out", map).exits(0);
    depot("roads", "add", map, "--name=andorra", url()).exits(0);
    assertThat(planAndVerify("--seconds=0", "--roads=andorra", "--off-map=skip").dropsLeftOut())
        .isPositive();
    cluster.split(0, 8);
    save(0, 50);
    planAndVerify("--seconds=0", "--roads=andorra", "--off-map=skip");
  }

  @Test
  void aLostSealIsMissingUntilItIsAccepted() throws IOException {
    start(3);
    save(0, 50);
    save(1, 50);
    copyGroup(ShardId.root(0));
    client().save(0, "lost", Points.of(Space.GEO, 42.5, 1.5));
    cluster.split(0, 2);
    for (int batch = 0; batch < 10; batch++) {
      save(0, 50);
    }
    assertThat(planAndVerify("--seconds=0").coverage().drops()).isEqualTo(drops() + 1);
    putGroupBack(ShardId.root(0));

    cluster.awaitStatus(
        status -> assertThat(status.missingFor(MissingPartitions.Cause.LOSS)).containsExactly(0));
    depot("plan", "-k=3", "--seconds=0", "--allow-partial", "--out", nextPlan(), url());
    assertThat(PlanFiles.read(lastPlan()).missing()).containsExactly(0);

    depot("admin", "accept-loss", "--accept-risk", url()).exits(0);
    save(0, 50);
    assertThat(planAndVerify("--seconds=0").coverage().drops()).isEqualTo(drops());
    cluster.awaitHealthy();
  }

  @Test
  void aPartitionWhoseChildHasLostChangesCanBeExportedShardByShard() throws IOException {
    start(3);
    cluster.split(0, 2);
    var child = new ShardId(0, 1);
    copyGroup(child);
    for (int batch = 0; batch < 10; batch++) {
      save(0, 50);
    }
    Coverage cut = planAndVerify("--seconds=0").coverage();
    putGroupBack(child);

    String refusal =
        await()
            .atMost(TestCluster.TIMEOUT)
            .ignoreExceptions()
            .until(() -> get("drops"), it -> it.statusCode() == 409)
            .body();

    var left = new AtomicLong();
    for (JsonNode shard : JsonMapper.shared().readTree(refusal).path("shards")) {
      var entry =
          new Coverage.Entry(
              new ShardId(0, shard.path("shard").asInt()), shard.path("version").asLong(), 0, 0);
      client().export(entry, 0, Long.MAX_VALUE, rows -> left.addAndGet(rows.count()));
    }
    assertThat(left)
        .hasPositiveValue()
        .hasValue(drops() - cut.entryOf(child).orElseThrow().drops());
  }

  private void copyGroup(ShardId shard) throws IOException {
    cluster.down();
    for (String node : cluster.nodes()) {
      copy(groupOn(node, shard), directory.resolve(node));
    }
    cluster.upAgain();
  }

  private void putGroupBack(ShardId shard) throws IOException {
    cluster.down();
    for (String node : cluster.nodes()) {
      DurableFiles.deleteTree(groupOn(node, shard));
      copy(directory.resolve(node), groupOn(node, shard));
    }
    cluster.start(cluster.nodes().toArray(String[]::new));
  }

  private void start(int nodes, String... options) throws IOException {
    cluster = TestCluster.up(directory.resolve("cluster"), nodes, 2, options);
    connection = cluster.connect();
  }

  private Plan planUntil(Plan earlier, int shards) {
    var last = new AtomicReference<>(earlier);
    return await()
        .atMost(TestCluster.TIMEOUT)
        .pollInSameThread()
        .until(
            () -> {
              last.set(planAfter(requireNonNull(last.get())));
              return requireNonNull(last.get());
            },
            plan -> plan.coverage().entriesOf(0).size() >= shards);
  }

  private Plan planAfter(Plan earlier) throws IOException {
    Plan plan = planAndVerify("--seconds=0.3");
    assertThat(plan.coverage().isNotBehind(earlier.coverage())).isTrue();
    return plan;
  }

  private Plan planAndVerify(String... options) throws IOException {
    List<BatchAcknowledgment> due = List.copyOf(acknowledged);
    depot(
            Stream.concat(Stream.of("plan", "-k=3", "--out", nextPlan(), url()), Stream.of(options))
                .toArray())
        .exits(0);
    depot("verify", lastPlan(), url()).exits(0);
    Plan plan = PlanFiles.read(lastPlan());
    Coverage cut = plan.coverage();
    assertThat(due)
        .filteredOn(it -> plan.question().scope().includes(it.partition()))
        .allMatch(it -> it.version() <= cut.versionOf(new ShardId(it.partition(), it.shard())));
    return plan;
  }

  private Path nextPlan() {
    plans++;
    return lastPlan();
  }

  private Path lastPlan() {
    return directory.resolve("plan-" + plans);
  }

  /// The drops fall on Andorra, and some beside its roads.
  private void save(int partition, int size) throws IOException {
    long number = batches.incrementAndGet();
    var random = new SplittableRandom(number);
    var coordinates = new double[2 * size];
    for (int drop = 0; drop < size; drop++) {
      coordinates[2 * drop] = random.nextDouble(42.4, 42.7);
      coordinates[2 * drop + 1] = random.nextDouble(1.4, 1.8);
    }
    acknowledged.add(
        client().save(partition, "batch-" + number, Points.of(Space.GEO, coordinates)));
  }

  private long drops() {
    return acknowledged.stream().mapToLong(BatchAcknowledgment::drops).sum();
  }

  private long exported(long version) throws IOException {
    var drops = new AtomicLong();
    client().export(0, version, page -> drops.addAndGet(page.drops()));
    return drops.get();
  }

  private HttpResponse<String> get(String path) throws IOException {
    return cluster.send("node-00", "GET", "/v1/partitions/0/" + path, "");
  }

  private PartitionClient client() {
    return new PartitionClient(connection);
  }

  private String url() {
    return "--url=" + cluster.url();
  }

  private Path groupOn(String node, ShardId shard) {
    return Path.of(cluster.node(node).dir(), "groups", "partition-" + shard.code());
  }

  private static void copy(Path from, Path to) throws IOException {
    try (Stream<Path> files = Files.walk(from)) {
      for (Path file : files.toList()) {
        Files.copy(file, to.resolve(from.relativize(file)));
      }
    }
  }
}
