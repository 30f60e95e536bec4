package depot.cluster.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import depot.cluster.FakeNetwork;
import depot.cluster.catalog.Member;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// All three holders of a named plan are drained. The body is copied to three other nodes, and the
/// command that lists it there reaches the catalog late.
class DelayedMoveTest {
  @TempDir Path directory;
  private final FakeNetwork network = new FakeNetwork(6, 2);
  private final FakeCatalog catalog = new FakeCatalog();
  private final Map<String, PlanArchive> archives = new TreeMap<>();
  private final AtomicReference<Runnable> beforeNextListArrives = new AtomicReference<>(() -> {});
  private final List<byte[]> moves = new CopyOnWriteArrayList<>();
  private volatile boolean delayNextMove;
  private volatile byte[] delayedMove = {};
  private int published;

  @BeforeEach
  void publishAndDrainTheHolders() throws IOException {
    for (Member member : network.members()) {
      var topology = network.topologyOf(member.id());
      var peers = network.peersOf(member.id());
      Path plans = directory.resolve(member.id());
      archives.put(
          member.id(),
          new PlanArchive(topology, peers, catalog.withLog(this::submit), plans, 1 << 20));
    }
    publish("n0", 1);
    await().until(() -> archive("n0").countCopies(archives.keySet()).missingCopies() == 0);
    assertThat(firstPlan().holders()).containsExactlyInAnyOrder("n0", "n1", "n2");
    network.draining.addAll(firstPlan().holders());
  }

  @AfterEach
  void awaitCalls() {
    await().until(() -> network.underWay.get() == 0);
  }

  @Test
  void aMoveThatArrivesAfterItsCopiesWereSweptLosesNoPlan() throws IOException {
    copyAndDelayTheMove();
    tend("n3", "n4", "n5");
    publish("n3", PlanChain.MAX_LAG + 1);
    tend("n3", "n4", "n5");

    deliverTheMove();

    assertThat(archive("n3").read(firstPlan()).id()).isOne();
    tend("n0", "n1", "n2");
    assertThat(firstPlan().holders()).containsExactlyInAnyOrder("n3", "n4", "n5");
    assertEveryHolderHasTheBody();
  }

  @Test
  void aCopyThatWasJustCountedIsNotAgedByAnEarlierList() throws IOException {
    copyAndDelayTheMove();
    beforeNextListArrives.set(() -> {
      publish("n3", PlanChain.MAX_LAG + 1);
      copyAndDelayTheMove();
    });
    tend("n3", "n3");

    deliverTheMove();

    assertThat(firstPlan().holders()).contains("n3");
    assertEveryHolderHasTheBody();
  }

  @Test
  void movesThatAreRepeatedAfterThePlanHasMovedBackLoseNoPlan() throws IOException {
    List<String> original = firstPlan().holders();
    tend("n0", "n1", "n2");
    List<byte[]> repeated = List.copyOf(moves);
    for (String node : original) {
      network.draining.remove(node);
      network.draining.add(firstPlan().holders().getFirst());
      tend("n3", "n4", "n5");
    }
    assertThat(firstPlan().holders()).isEqualTo(original);
    network.dead.addAll(List.of("n3", "n4", "n5"));

    repeated.forEach(move -> catalog.submit(PlanChain.NAME, move, Duration.ZERO));

    assertThat(archive("n0").read(firstPlan()).id()).isOne();
  }

  /// The drain is called off, and the three other nodes, on which no plan is listed, are retired.
  @Test
  void aMoveThatArrivesAfterItsNodesHaveGoneLosesNoPlan() throws IOException {
    copyAndDelayTheMove();
    network.draining.clear();
    network.draining.addAll(List.of("n3", "n4", "n5"));
    assertThat(firstPlan().holders()).containsExactlyInAnyOrder("n0", "n1", "n2");
    network.dead.addAll(network.draining);

    deliverTheMove();

    assertThat(archive("n0").read(firstPlan()).id()).isOne();
    tend("n0", "n1", "n2");
    assertThat(firstPlan().holders()).containsExactlyInAnyOrder("n0", "n1", "n2");
  }

  /// Each of the three other nodes is ready with its empty disk, since no plan is listed on it.
  @Test
  void aMoveThatArrivesAfterItsDisksWereReplacedLosesNoPlan() throws IOException {
    copyAndDelayTheMove();
    for (String node : List.of("n3", "n4", "n5")) {
      Files.delete(directory.resolve(node).resolve(firstPlan().header().body()));
      tend(node);
      assertThat(archive(node).problem()).isEmpty();
    }

    deliverTheMove();

    assertThat(archive("n3").read(firstPlan()).id()).isOne();
    tend("n0", "n1", "n2");
    assertThat(firstPlan().holders()).containsExactlyInAnyOrder("n3", "n4", "n5");
    assertEveryHolderHasTheBody();
  }

  private Optional<byte[]> submit(String table, byte[] command, Duration timeout) {
    String json = new String(command, UTF_8);
    if (json.contains("move-body")) {
      moves.add(command);
    }
    if (delayNextMove && json.contains("move-body")) {
      delayNextMove = false;
      delayedMove = command;
      return Optional.empty();
    }
    Optional<byte[]> reply = catalog.submit(table, command, timeout);
    if (json.contains("held-by")) {
      beforeNextListArrives.getAndSet(() -> {}).run();
    }
    return reply;
  }

  private void copyAndDelayTheMove() {
    delayNextMove = true;
    assertThatThrownBy(() -> tend("n0", "n1", "n2"))
        .isInstanceOf(ArchiveUnavailableException.class);
  }

  private void deliverTheMove() {
    catalog.submit(PlanChain.NAME, delayedMove, Duration.ZERO);
  }

  private void publish(String node, int plans) {
    for (int plan = 0; plan < plans; plan++) {
      String name = "plan-" + published++;
      ArchivePublisher publisher = archive(node).publisherFor(name, Requester.USER);
      assertThat(publisher.publish(SamplePlans.issuedBy(publisher, SamplePlans.at(name, 1, 1))))
          .isPresent();
      publisher.awaitLateCopies();
    }
  }

  private void tend(String... nodes) throws IOException {
    for (String node : List.of(nodes)) {
      archive(node).maintain();
    }
  }

  private void assertEveryHolderHasTheBody() throws IOException {
    PlanListing plan = firstPlan();
    for (String node : plan.holders()) {
      assertThat(directory.resolve(node).resolve(plan.header().body())).isRegularFile();
    }
  }

  private PlanListing firstPlan() throws IOException {
    return archive("n3").latest("plan-0").first().orElseThrow();
  }

  private PlanArchive archive(String node) {
    return Objects.requireNonNull(archives.get(node));
  }
}
