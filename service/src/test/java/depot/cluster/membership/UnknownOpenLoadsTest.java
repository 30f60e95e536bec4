package depot.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;

import depot.cluster.FakeNetwork;
import depot.cluster.catalog.CatalogMap;
import depot.cluster.catalog.ClusterConfig;
import depot.cluster.catalog.MapChange;
import depot.cluster.catalog.TestClusterMaps;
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
  private final List<String> holders = settled.assignment(0).orElseThrow().replicas();

  @Test
  void aPartitionWithoutALeaderIsNotSaidToHaveNoOpenLoad() {
    var members = new FakeNetwork(3, 2).members();
    CatalogMap map =
        new MapChange.Found("identity", new ClusterConfig(Space.GEO, 2, 3, 3), members).firstMap();

    ClusterStatus status = statusOf(map, new ReplicaCopies(map, Map.of()));

    assertThat(status.openLoads()).isEmpty();
    assertThat(status.openLoadsUnknown()).containsExactly(0, 1);
  }

  /// The running replica has Monday's load, at version 1 and entry 5.
  @ParameterizedTest
  @CsvSource({"1,6,tuesday", "2,4,tuesday", "1,5,monday", "0,9,monday"})
  void aWaitingReplicasLoadsAreListedIfItsLogIsAhead(long version, long lastIndex, String listed) {
    var copies = new ReplicaCopies(settled, Map.of(holders.getFirst(), following(5, MONDAY)));
    var stored = Map.of(0, new StoredLoads(0, version, lastIndex, TUESDAY));

    assertThat(statusOf(settled, copies).withStoredLoads(stored, copies).openLoads())
        .map(OpenLoad::id)
        .containsExactly(listed);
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
    var status =
        new ReplicaStatus(
            ReplicaStatus.Phase.FOLLOWING,
            "",
            Optional.empty(),
            List.of(),
            1,
            appliedIndex,
            List.of());
    var held =
        new NodeReport.Held(
            0, status, Optional.of(new PartitionLifecycle.Contents(1, 1, 1, loads)));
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
