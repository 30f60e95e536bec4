package depot.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.awaitility.Awaitility.await;

import depot.client.ClusterConnection;
import depot.client.ClusterException;
import depot.client.PartitionClient;
import depot.client.PlanClient;
import depot.cluster.TestCluster;
import depot.plan.Coverage;
import depot.plan.Plan;
import depot.plan.Question;
import depot.verify.Verifier;
import depot.workload.Workload;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/// The main job on five real processes, with more severe faults from test to test. Every plan is
/// verified against the drops that were sent: batch v of each partition comes from seed v.
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class PlansIT {
  private static final int PARTITIONS = 8;
  private static final int SITES = 20;

  private TestCluster cluster;
  private ClusterConnection connection;
  private int rounds;

  @BeforeAll
  void start(@TempDir Path directory) throws IOException {
    cluster =
        TestCluster.up(directory, 5, PARTITIONS, "--space", "geo", "--", "--repair-after", "3600");
    connection = cluster.connect();
  }

  @AfterAll
  void stop() throws IOException {
    connection.close();
    cluster.close();
  }

  @Test
  @Order(1)
  void aPlanCoversEveryAcknowledgedBatchAndTheNextStartsFromIt() throws IOException {
    var plans = new PlanClient(connection);
    ingest();
    Plan first = verified(plans.plan(Question.of(SITES, 0.5)));
    ingest();
    Plan second = verified(plans.plan(Question.of(SITES, 0)));

    assertThat(versions(first)).containsOnly(1L).hasSize(PARTITIONS);
    assertThat(versions(second)).containsOnly(2L).hasSize(PARTITIONS);
    assertThat(second.movement()).extracting(Plan.Movement::fromPlan).isEqualTo(first.id());
    assertEveryNodeServesAsLatest(second, cluster.nodes());
  }

  @Test
  @Order(2)
  void concurrentPlansAreAllPublishedInOrderWhileBatchesArrive() throws Exception {
    var plans = new ArrayList<Plan>();
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Callable<Plan>> asks =
          IntStream.rangeClosed(1, 8)
              .<Callable<Plan>>mapToObj(
                  k -> () -> new PlanClient(connection).plan(Question.of(k, 0)))
              .toList();
      List<Future<Plan>> answers = asks.stream().map(threads::submit).toList();
      for (int round = 0; round < 4; round++) {
        ingest();
      }
      for (Future<Plan> answer : answers) {
        plans.add(verified(answer.get()));
      }
    }

    plans.sort(Comparator.comparingLong(Plan::id));
    assertThat(plans).extracting(Plan::id).doesNotHaveDuplicates();
    for (int partition = 0; partition < PARTITIONS; partition++) {
      int shown = partition;
      assertThat(plans.stream().map(plan -> versions(plan).get(shown))).isSorted();
    }
  }

  @Test
  @Order(3)
  void afterEveryNodeIsKilledTheVersionsAndTheArchiveAreTheSame() throws IOException {
    Plan before = new PlanClient(connection).plan(Question.of(SITES, 0));
    cluster.killAll();
    cluster.upAgain();
    cluster.awaitHealthy();

    assertThat(new PlanClient(connection).latest())
        .get()
        .usingRecursiveComparison()
        .isEqualTo(before);
    Plan after = verified(new PlanClient(connection).plan(Question.of(SITES, 0)));
    assertThat(after.coverage()).isEqualTo(before.coverage());
    assertThat(after.id()).isEqualTo(before.id() + 1);
  }

  /// The node that dies is a planner, took the request, and holds replicas and plans.
  @Test
  @Order(4)
  void aRequestOutlivesItsPlannerAndPlansStayCompleteWithoutIt() throws IOException {
    String question = "{\"k\": %s, \"seconds\": 3}".formatted(SITES);
    HttpResponse<String> accepted =
        cluster.send("node-02", "POST", "/v1/plans", question, "Prefer", "respond-async");
    assertThat(json(accepted).path("planner").asString()).isEqualTo("node-02");
    cluster.kill("node-02");

    String request = accepted.headers().firstValue("Location").orElseThrow();
    JsonNode end =
        await()
            .atMost(TestCluster.TIMEOUT)
            .until(
                () -> json(cluster.send("node-00", "GET", request, "")),
                reply -> reply.has("plan") || reply.path("state").asString("").equals("refused"));
    assertThat(end.has("plan")).as("%s", end).isTrue();
    assertThat(verified(new PlanClient(connection).get(end.get("plan").asLong())).complete())
        .isTrue();

    ingest();
    Plan later = verified(new PlanClient(connection).plan(Question.of(SITES, 0)));
    assertThat(versions(later)).containsOnly((long) rounds).hasSize(PARTITIONS);
  }

  /// The third replica is enough, until it restarts and can no longer vouch for its disk.
  @Test
  @Order(5)
  void withTwoReplicasStoppedAPlanIsRefusedOrMarkedPartial() throws IOException {
    var plans = new PlanClient(connection);
    List<String> stopped = List.of("node-02", "node-03");
    var bySurvivor = new TreeMap<String, List<Integer>>();
    for (int partition = 0; partition < PARTITIONS; partition++) {
      List<String> left =
          cluster.replicas(partition).stream().filter(it -> !stopped.contains(it)).toList();
      if (left.size() == 1) {
        bySurvivor.computeIfAbsent(left.getFirst(), _ -> new ArrayList<>()).add(partition);
      }
    }
    cluster.kill("node-03");
    Plan complete = verified(plans.plan(Question.of(SITES, 0)));
    assertThat(versions(complete)).containsOnly((long) rounds).hasSize(PARTITIONS);

    String restarted = bySurvivor.lastKey();
    List<Integer> lost = bySurvivor.lastEntry().getValue();
    cluster.kill(restarted);
    cluster.start(restarted);
    cluster.awaitStatus(status ->
        assertThat(status.groupsOf(restarted))
            .allMatch(group ->
                group.leader().isEmpty() == group.partition().filter(lost::contains).isPresent()));

    PlanClient.Pending strict = plans.ask(Question.of(SITES, 0));
    Plan partial = plans.plan(Question.of(SITES, 0).withAllowPartial(true));
    assertThat(verified(partial).missing()).isEqualTo(lost);
    assertThatExceptionOfType(ClusterException.class)
        .isThrownBy(() -> strict.await(_ -> {}))
        .satisfies(refusal -> assertThat(refusal.status()).isEqualTo(503))
        .satisfies(refusal ->
            assertThat(refusal.problem().get("missing").valueStream().map(JsonNode::asInt))
                .isEqualTo(lost));

    assertEveryNodeServesAsLatest(complete, List.of("node-00", "node-01", "node-04"));
    assertThatExceptionOfType(ClusterException.class)
        .isThrownBy(plans::latest)
        .satisfies(older -> assertThat(older.status()).isEqualTo(409));
  }

  private void ingest() throws IOException {
    Workload batches = batches(++rounds);
    for (int partition = 0; partition < PARTITIONS; partition++) {
      new PartitionClient(connection).save(partition, "b" + rounds, batches.partition(partition));
    }
  }

  private static Workload batches(long version) {
    return Workload.named("courier", 8_000, PARTITIONS, version);
  }

  private static Plan verified(Plan plan) {
    var verifier = new Verifier(plan);
    for (Coverage.Entry entry : plan.coverage().entries()) {
      for (long version = 1; version <= entry.version(); version++) {
        verifier.accept(entry.partition(), batches(version).partition(entry.partition()));
      }
    }
    var all = IntStream.range(0, PARTITIONS).boxed().collect(Collectors.toSet());
    assertThat(verifier.finish(all, 2).faults()).isEmpty();
    return plan;
  }

  private void assertEveryNodeServesAsLatest(Plan plan, List<String> nodes) throws IOException {
    for (String node : nodes) {
      JsonNode latest = json(cluster.send(node, "GET", "/v1/plans/latest", ""));
      assertThat(latest.path("id").asLong(0)).as("%s on %s", latest, node).isEqualTo(plan.id());
    }
  }

  private static List<Long> versions(Plan plan) {
    return plan.coverage().entries().stream().map(Coverage.Entry::version).toList();
  }

  private static JsonNode json(HttpResponse<String> response) {
    return JsonMapper.shared().readTree(response.body());
  }
}
