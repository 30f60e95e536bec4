package depot.cluster.workers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import depot.cluster.FakeNetwork;
import depot.cluster.catalog.FormatLevels;
import depot.cluster.rpc.Peers;
import depot.plan.Question;
import depot.planner.WorkerTasks;
import depot.search.schedule.TaskHost;
import depot.search.schedule.WorkerTask;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/// The planner `n0` has the data nodes `n2`, `n4` and `n6` in its zone.
@Timeout(120)
class ClusterWorkersTest {
  private static final List<String> NEAR = List.of("n2", "n4", "n6");

  /// Step 0 of task 0.
  private static final byte[] FIRST_MESSAGE = new byte[12];

  private final FakeNetwork network = new FakeNetwork(8, 1, 2, 2);
  private final Peers planner = network.peersOf("n0");
  private final List<WorkerHost> hosts = new ArrayList<>();
  private final AtomicLong nanos = new AtomicLong();
  private final AtomicInteger working = new AtomicInteger();
  private final CompletableFuture<Boolean> rehearsal = new CompletableFuture<>();
  private volatile boolean endless;

  @BeforeEach
  void startHosts() {
    for (String node : NEAR) {
      var tasks = new WorkerHost.Tasks(() -> new TaskHost(this::work), _ -> rehearsal.join());
      hosts.add(new WorkerHost(placement(node), network.peersOf(node), tasks, 4, nanos::get));
      hosts.getLast().maintain(() -> Long.MAX_VALUE);
    }
  }

  @AfterEach
  void stopHosts() {
    rehearsal.complete(true);
    hosts.forEach(WorkerHost::close);
  }

  @Test
  void onlyTheDataNodesOfTheZoneWork() {
    assertThat(placement("n0").nodes()).isEqualTo(NEAR);
  }

  @Test
  void andNotThoseOnAPlannersHost() {
    assertThat(new WorkerPlacement(network.topologyOf("n0"), true, false).nodes()).isEmpty();
  }

  @Test
  void norAnyUnlessWorkersAreTurnedOn() {
    assertThat(new WorkerPlacement(network.topologyOf("n0")).enabled()).isFalse();
    assertThat(new WorkerPlacement(network.topologyOf("n0"), false, true).nodes()).isEmpty();
  }

  @Test
  void nothingIsSentAtLevelFour() {
    network.setFormatLevel(FormatLevels.FULLER_RECORDS);

    try (var workers = new ClusterWorkers(placement("n0"), planner, 9, false)) {
      assertThat(workers.ready()).isEmpty();
    }
    assertThat(placement("n0").nodes()).isEmpty();
    assertThat(network.sent).isEmpty();
  }

  @Test
  void theLimitOnThreadsHoldsForAllNodesTogether() {
    Question question = Question.of(2_000, 10);
    assertThat(WorkerTasks.maxWorkers(question.withThreads(8), 8)).isZero();
    assertThat(WorkerTasks.maxWorkers(question.withThreads(30), 8)).isEqualTo(22);
    assertThat(WorkerTasks.maxWorkers(question, 8)).isGreaterThan(33);

    ClusterWorkers workers = leased(3, false);
    // A node that was still rehearsing is asked again only by ready().
    await()
        .until(() -> !workers.ready().isEmpty() && hosts.stream().allMatch(WorkerHost::isLeased));
    assertThat(workers.ready()).hasSize(3);
  }

  @Test
  void aNodeLendsNothingUntilItHasRehearsed() {
    var workers = new ClusterWorkers(placement("n0"), planner, 9, false);
    await().until(() -> network.answered.size() >= NEAR.size());
    assertThat(hosts).noneMatch(WorkerHost::isLeased);

    rehearsal.complete(true);
    await().until(() -> workers.ready().size() == 6);
  }

  @Test
  void aNodeForgetsASearchThatHasEnded() {
    ClusterWorkers first = leased(6, false);
    var second = new ClusterWorkers(placement("n0"), planner, 6, false);
    assertThat(first.ready().getFirst().call(FIRST_MESSAGE).join()).isNotEmpty();
    assertThat(second.ready()).isEmpty();

    first.close();
    await().until(() -> second.ready().size() == 6);
    second.close();
    await().until(() -> hosts.stream().noneMatch(WorkerHost::isLeased));
  }

  @Test
  void andOneWhosePlannerHasFallenSilent() {
    var _ = leased(6, false);

    nanos.addAndGet(WorkerHost.IDLE_LEASE.toNanos() + 1);
    hosts.forEach(host -> host.maintain(() -> 0));

    assertThat(hosts).noneMatch(WorkerHost::isLeased);
  }

  @Test
  void theScheduledQuestionTakesTheWorkersOfAnother() {
    ClusterWorkers user = leased(6, false);
    ClusterWorkers nightly = leased(6, true);

    await().until(user.ready().getFirst().call(FIRST_MESSAGE)::isCompletedExceptionally);
    assertThat(nightly.ready().getFirst().call(FIRST_MESSAGE).join()).isNotEmpty();
  }

  @Test
  void aNodeThatDiesIsLeftOutUntilItIsBack() {
    ClusterWorkers workers = leased(6, false);

    network.dead.add("n2");
    await().until(workers.ready().getFirst().call(FIRST_MESSAGE)::isCompletedExceptionally);
    await().until(() -> workers.ready().size() == 4);

    network.dead.clear();
    await().until(() -> workers.ready().size() == 6);
  }

  @Test
  void aCancelledCallStopsItsWork() {
    endless = true;
    CompletableFuture<byte[]> call = leased(6, false).ready().getFirst().call(FIRST_MESSAGE);
    await().until(() -> working.get() == 1);

    call.cancel(true);

    await().until(() -> working.get() == 0);
  }

  private ByteBuffer work(boolean first, ByteBuffer message, Runnable checkpoint) {
    working.incrementAndGet();
    try {
      while (endless) {
        checkpoint.run();
        LockSupport.parkNanos(1_000_000);
      }
      return WorkerTask.allocate(0);
    } finally {
      working.decrementAndGet();
    }
  }

  private ClusterWorkers leased(int threads, boolean scheduled) {
    rehearsal.complete(true);
    var workers = new ClusterWorkers(placement("n0"), planner, threads, scheduled);
    await().until(() -> workers.ready().size() == threads);
    return workers;
  }

  private WorkerPlacement placement(String node) {
    return new WorkerPlacement(network.topologyOf(node), true, true);
  }
}
