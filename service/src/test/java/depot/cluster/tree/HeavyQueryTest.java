package depot.cluster.tree;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import depot.cluster.FakeNetwork;
import depot.cluster.Waits;
import depot.cluster.catalog.Member;
import depot.cluster.partition.PartitionAccess;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.index.Segment;
import depot.plan.Coverage;
import depot.plan.ShardId;
import depot.query.AreaFilter;
import depot.query.CountQuery;
import depot.query.DropSource;
import depot.query.PartitionSnapshot;
import depot.search.Deadline;
import depot.spatial.Area;
import depot.spatial.Spiral;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Nodes of one core each, in a tree with inner nodes, all busy with a query that would take them
/// many minutes: a count of the drops in a spiral of 100,000 vertices.
@Timeout(60)
class HeavyQueryTest {
  private static final int NODES = 6;
  private static final int VERTICES = 100_000;
  private static final CountQuery COUNT = new CountQuery(Space.EUCLIDEAN_2);
  private static final Segment DROPS =
      Segment.of(Points.of(Space.EUCLIDEAN_2, new Random(1).doubles(1_000_000).toArray()));
  private static final Coverage CUT =
      new Coverage(IntStream.range(0, NODES).mapToObj(p -> snapshot(p).entry()).toList());

  private final FakeNetwork network = new FakeNetwork(NODES, NODES);
  private final AtomicInteger reading = new AtomicInteger();
  private final AtomicBoolean withdrawn = new AtomicBoolean();
  private final AggregationTree root =
      network.members().stream().map(this::treeOn).toList().getFirst();

  private final DropSource busyPlan = root.drops(AggregationTree.Priority.NORMAL, "heavy");

  @BeforeEach
  void occupyEveryNode() {
    var heavy =
        new AreaFilter(new Area(Space.EUCLIDEAN_2, List.of(Spiral.of(VERTICES)), List.of()))
            .around(COUNT);
    Deadline deadline = Deadline.after(600, System::nanoTime).orWhen(withdrawn::get);
    Deadline untilFrozen = deadline.orWhen(() -> network.paused.contains("n0"));
    Thread.startVirtualThread(() -> busyPlan.ask(CUT, heavy, untilFrozen, deadline));
    await().atMost(Duration.ofSeconds(30)).until(() -> reading.get() >= NODES);
  }

  @AfterEach
  void withdraw() {
    withdrawn.set(true);
  }

  @Test
  void itStopsOnEveryNodeWhenItIsWithdrawn() {
    withdrawn.set(true);
    await().atMost(Waits.PROMPTLY).until(() -> reading.get() == 0 && network.underWay.get() == 0);
  }

  /// A frozen root answers no ping and closes no call, so it cannot pass a withdrawal on.
  @Test
  void itStopsOnTheOtherNodesWhileItsPlannerIsFrozen() {
    network.paused.add("n0");

    Withdrawals.announce("heavy", network, network.peersOf("n1"));

    await().atMost(Duration.ofSeconds(30)).until(() -> network.underWay.get() == 0);
  }

  @Test
  void anotherRequestsWithdrawalLeavesItRunning() {
    Withdrawals.announce("other", network, network.peersOf("n1"));
    await()
        .until(() ->
            network.answered.stream().filter(it -> it.method().equals("tree.withdraw")).count()
                == NODES);

    assertThat(root.drops().ask(CUT, COUNT, Deadline.after(30, System::nanoTime)).coverage())
        .isEqualTo(CUT);
    assertThat(reading.get()).isGreaterThanOrEqualTo(NODES);
  }

  @Test
  void aSecondOneEndsAtItsCallersDeadline() {
    var heavy =
        new AreaFilter(new Area(Space.EUCLIDEAN_2, List.of(Spiral.of(VERTICES)), List.of()))
            .around(COUNT);
    assertThat(root.drops().ask(CUT, heavy, Deadline.after(1, System::nanoTime)).coverage())
        .isEqualTo(Coverage.NONE);
  }

  @Test
  void anotherPlansQueryDoesNotWaitForIt() {
    assertThat(root.drops().ask(CUT, COUNT, Deadline.after(30, System::nanoTime)).coverage())
        .isEqualTo(CUT);
    assertThat(reading.get()).isGreaterThanOrEqualTo(NODES);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 5})
  void norDoesTheSamePlansFinalAudit(int formatLevel) {
    network.setFormatLevel(formatLevel);
    busyPlan.expectFinalAudit(CUT);
    assertThat(busyPlan.ask(CUT, COUNT, Deadline.after(30, System::nanoTime)).coverage())
        .isEqualTo(CUT);
    assertThat(reading.get()).isGreaterThanOrEqualTo(NODES);
  }

  private static PartitionSnapshot snapshot(int partition) {
    return PartitionSnapshot.of(partition, 1, List.of(DROPS));
  }

  private AggregationTree treeOn(Member member) {
    var topology = network.topologyOf(member.id());

    return new AggregationTree(
        topology,
        network.peersOf(member.id()),
        new CountedReads(),
        Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory()),
        1,
        2,
        System::nanoTime);
  }

  private final class CountedReads implements PartitionAccess {
    @Override
    public Optional<Coverage> pin(ShardId shard, Duration timeout) {
      return Optional.empty();
    }

    @Override
    public <R> Optional<R> read(
        ShardId shard, long version, Function<PartitionSnapshot, R> reader) {
      reading.incrementAndGet();
      try {
        return Optional.of(reader.apply(snapshot(shard.partition())));
      } finally {
        reading.decrementAndGet();
      }
    }
  }
}
