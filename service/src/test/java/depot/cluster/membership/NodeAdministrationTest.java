package depot.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import depot.cluster.FakeNetwork;
import depot.cluster.catalog.CatalogMap;
import depot.cluster.catalog.ClusterConfig;
import depot.cluster.catalog.MapChange;
import depot.geometry.Space;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class NodeAdministrationTest {
  @Test
  void theRiskOfLosingAMajorityDoesNotDependOnTheOtherDisks() {
    assertThat(riskOfLosing("n0")).contains("If the other disks are intact, nothing is lost");
    assertThat(riskOfLosing("n0", "n1"))
        .contains("lost in any case", "most of the copies of: the catalog")
        .doesNotContain("nothing is lost");
  }

  @Test
  void aMisspeltNodeDoesNotPassForOneThatHoldsNothing() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> riskOfLosing("n0", "m1"))
        .withMessageContaining("there is no node 'm1'");
  }

  private static String riskOfLosing(String... nodes) {
    var members = new FakeNetwork(3, 1, 1, 1).members();
    CatalogMap map =
        new MapChange.Found("identity", new ClusterConfig(Space.GEO, 1, 3, 3), members).firstMap();
    var copies = new ReplicaCopies(map, Map.of());
    return NodeAdministration.riskOfLosing(
        List.of(nodes),
        ClusterStatus.of(
            map,
            copies,
            Optional.empty(),
            ClusterStatus.Records.NOTHING_FOUND,
            Optional.empty(),
            _ -> "url"));
  }
}
