package depot.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;

import depot.cluster.FakeNetwork;
import depot.cluster.catalog.CatalogMap;
import depot.cluster.catalog.ClusterConfig;
import depot.cluster.catalog.MapChange;
import depot.geometry.Space;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class NoPlannerTest {
  @Test
  void theStatusSaysThatNoMemberCanPlan() {
    assertThat(problemsWith(0)).anyMatch(problem -> problem.contains("role planner"));
    assertThat(problemsWith(1)).noneMatch(problem -> problem.contains("role planner"));
  }

  private static List<String> problemsWith(int planners) {
    var members = new FakeNetwork(3, 1, 1, planners).members();
    CatalogMap map =
        new MapChange.Found("identity", new ClusterConfig(Space.GEO, 1, 3, 3), members).firstMap();
    var copies = new ReplicaCopies(map, Map.of());
    return ClusterStatus.of(
            map,
            copies,
            Optional.empty(),
            ClusterStatus.Records.NOTHING_FOUND,
            Optional.empty(),
            _ -> "url")
        .problems();
  }
}
