package depot.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;

import depot.cluster.FakeNetwork;
import depot.cluster.catalog.CatalogMap;
import depot.cluster.catalog.ClusterConfig;
import depot.cluster.catalog.MapChange;
import depot.cluster.catalog.TestClusterMaps;
import depot.cluster.rpc.GroupId;
import depot.geometry.Space;
import depot.plan.OpenLoad;
import depot.raft.ReplicaStatus;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UnknownOpenLoadsTest {
  private static final List<OpenLoad> MONDAY = List.of(new OpenLoad(0, "monday", 20, 0));
  private static final List<OpenLoad> TUESDAY = List.of(new OpenLoad(0, "tuesday", 20, 0));

  private final CatalogMap settled = TestClusterMaps.settledInThreeZones(3, 1);
  private final List<String> holders = settled.assignment(GroupId.of(0)).orElseThrow().replicas();

  @Test
  void aPartitionWithoutALeaderIsNotSaidToHaveNoOpenLoad() {
    var members = new FakeNetwork(3, 2).members();
    CatalogMap map =
        new MapChange.Found("identity", new ClusterConfig(Space.GEO, 2, 3, 3), members).firstMap();

    ClusterStatus status = statusOf(map, new ReplicaCopies(map, Map.of()));

    assertThat(status.openLoads()).isEmpty();
    assertThat(status.openLoadsUnknown()).containsExactly(0, 1);
  }

  /// The running replica has Monday's load, at version 1 and entry 5, and is in term 2. A longer
  /// log of an earlier term may be a deposed leader's.
  @ParameterizedTest
  @CsvSource({
    "2,1,6,tuesday",
    "2,2,4,tuesday",
    "2,1,4,monday",
    "2,0,9,monday",
    "1,1,9,monday tuesday",
    "1,2,9,monday tuesday",
    "1,1,4,monday"
  })
  void aWaitingReplicasLoadsAreListedIfItsLogIsAhead(
      long term, long version, long lastIndex, String listed) {
    NodeReport waiting = report(ReplicaStatus.Phase.WAITING, term, 0, Optional.empty());
    var copies =
        new ReplicaCopies(
            settled, Map.of(holders.get(0), following(5, MONDAY), holders.get(1), waiting));
    var stored = Map.of(holders.get(1), List.of(new StoredLoads(0, version, lastIndex, TUESDAY)));

    ClusterStatus status =
        statusOf(settled, copies).withStoredLoads(StoredLoadSurvey.choose(stored, copies));

    assertThat(status.openLoads()).map(OpenLoad::id).containsExactly(listed.split(" "));
  }

  @Test
  void soAreThoseOfTheFollowerWithMoreEntries() {
    var copies =
        new ReplicaCopies(
            settled,
            Map.of(holders.get(0), following(5, MONDAY), holders.get(1), following(6, TUESDAY)));

    assertThat(statusOf(settled, copies).openLoads()).isEqualTo(TUESDAY);
  }

  private static NodeReport following(long appliedIndex, List<OpenLoad> loads) {
    var contents = new PartitionLifecycle.Contents(1, 1, 1, loads);
    return report(ReplicaStatus.Phase.FOLLOWING, 2, appliedIndex, Optional.of(contents));
  }

  private static NodeReport report(
      ReplicaStatus.Phase phase,
      long term,
      long appliedIndex,
      Optional<PartitionLifecycle.Contents> contents) {
    var status =
        new ReplicaStatus(phase, "", Optional.empty(), List.of(), term, appliedIndex, List.of());
    var held = new NodeReport.Held(GroupId.of(0), status, contents);
    return new NodeReport(
        "machine",
        Optional.empty(),
        Optional.empty(),
        0,
        0,
        List.of(held),
        Optional.empty(),
        Optional.empty(),
        Optional.empty());
  }

  private static ClusterStatus statusOf(CatalogMap map, ReplicaCopies copies) {
    return ClusterStatus.of(
        map,
        copies,
        Optional.empty(),
        ClusterStatus.Records.NOTHING_FOUND,
        Optional.empty(),
        _ -> "url");
  }
}
