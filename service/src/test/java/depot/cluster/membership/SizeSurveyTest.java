package depot.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;

import depot.cluster.catalog.CatalogMap;
import depot.cluster.catalog.PartitionWeights;
import depot.cluster.catalog.TestClusterMaps;
import depot.cluster.rpc.GroupId;
import depot.raft.ReplicaStatus;
import depot.raft.ReplicaStatus.Phase;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class SizeSurveyTest {
  private static final long UNIT = 128L << 20;

  private final CatalogMap map = TestClusterMaps.settledInThreeZones(6, 1);
  private final List<String> holders = map.assignment(GroupId.of(0)).orElseThrow().replicas();
  private final Map<String, NodeReport> reports = new ConcurrentHashMap<>();
  private final Semaphore answers = new Semaphore(0);
  private final AtomicLong nanos = new AtomicLong();
  private final SizeSurvey survey =
      new SizeSurvey(
          _ -> {
            answers.acquireUninterruptibly();
            return reports;
          },
          nanos::get);

  @Test
  void aPartitionHasTheSizeOfItsSmallestRunningMember() throws InterruptedException {
    map.members().forEach(node -> report(node.id(), Phase.FOLLOWING, 0));
    report(holders.get(0), Phase.LEADING, 9);
    report(holders.get(1), Phase.FOLLOWING, 7);
    report(holders.get(2), Phase.COPYING, 1);

    assertThat(afterAnswers(PartitionWeights.UNKNOWN)).isEqualTo(growingAt(8));
  }

  @Test
  void sizesAreAskedForAgainAndForgottenOnceAnotherNodeHasLed() throws InterruptedException {
    report(holders.getFirst(), Phase.LEADING, 1);
    assertThat(afterAnswers(PartitionWeights.UNKNOWN)).isEqualTo(weighing(2));

    report(holders.getFirst(), Phase.LEADING, 5);
    nanos.addAndGet(Duration.ofMinutes(1).toNanos());
    assertThat(afterAnswers(weighing(2))).isEqualTo(growingAt(6));

    nanos.addAndGet(Duration.ofMinutes(2).toNanos());
    assertThat(afterAnswers(PartitionWeights.UNKNOWN)).isEqualTo(growingAt(6));
  }

  @Test
  void sizesAreNoReasonToCopyUntilTwoSurveysAgree() throws InterruptedException {
    report(holders.getFirst(), Phase.LEADING, 3);
    assertThat(afterAnswers(PartitionWeights.UNKNOWN)).isEqualTo(growingAt(4));

    report(holders.getFirst(), Phase.LEADING, 7);
    nanos.addAndGet(Duration.ofSeconds(2).toNanos());
    assertThat(afterAnswers(growingAt(4))).isEqualTo(growingAt(8));

    nanos.addAndGet(Duration.ofMinutes(1).toNanos());
    assertThat(afterAnswers(growingAt(8))).isEqualTo(weighing(8));
  }

  private static PartitionWeights growingAt(int units) {
    return new PartitionWeights(weighing(units).measured(), false);
  }

  private PartitionWeights afterAnswers(PartitionWeights before) throws InterruptedException {
    assertThat(survey.current(map)).as("while the nodes are silent").isEqualTo(before);
    answers.release();
    while (survey.current(map).equals(before)) {
      Thread.sleep(1);
    }
    return survey.current(map);
  }

  private static PartitionWeights weighing(int units) {
    return new PartitionWeights(Map.of(GroupId.of(0), units), true);
  }

  private void report(String node, Phase phase, long units) {
    var held =
        new NodeReport.Held(
            GroupId.of(0),
            new ReplicaStatus(phase, "", Optional.empty(), List.of(), 1, 1, List.of()),
            Optional.of(new PartitionLifecycle.Contents(1, 1, units * UNIT, List.of())));
    reports.put(
        node,
        new NodeReport(
            node,
            Optional.empty(),
            Optional.empty(),
            0,
            0,
            List.of(held),
            Optional.empty(),
            Optional.empty(),
            Optional.empty()));
  }
}
