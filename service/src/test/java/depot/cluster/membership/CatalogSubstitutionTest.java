package depot.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;

import depot.cluster.catalog.CatalogMap;
import depot.cluster.catalog.MapChange;
import depot.cluster.catalog.MapChange.PlaceGroups.Step;
import depot.cluster.catalog.TestClusterMaps;
import depot.cluster.rpc.GroupId;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

class CatalogSubstitutionTest {
  private CatalogMap map = TestClusterMaps.settledInThreeZones(9, 3);
  private final List<String> five = map.assignment(GroupId.CATALOG).orElseThrow().replicas();
  private Set<String> slow = Set.of();

  @Test
  void eachDroppedMemberIsReplacedSoThatAnyZoneMayThenFail() {
    assertThat(next("nobody", false)).isEmpty();
    for (String dropped : five) {
      List<String> target = next(dropped, false).orElseThrow().target();
      assertThat(target).hasSize(5).doesNotContain(dropped);
      assertThat(map.majoritySpansZones(target)).isTrue();
    }
  }

  @Test
  void aSilentNodeIsNeitherChosenNorWaitedFor() {
    assertThat(next(five.getFirst(), true)).isEmpty();

    map =
        new MapChange.PlaceGroups(List.of(next(five.getFirst(), false).orElseThrow())).applyTo(map);

    assertThat(next(five.getFirst(), false)).isEmpty();
    assertThat(next(five.getFirst(), true).orElseThrow().target()).isEqualTo(five);
  }

  @Test
  void aMemberThatIsOnlySlowIsNotReplaced() {
    slow = Set.of(five.getFirst());

    assertThat(next(five.getFirst(), false)).isEmpty();
  }

  private Optional<Step> next(String dropped, boolean othersAreSilent) {
    List<String> members = five.stream().filter(it -> !it.equals(dropped)).toList();
    return new CatalogSubstitution(
            map,
            members,
            List.of(),
            asked -> othersAreSilent ? asked : List.of(),
            node -> slow.contains(node.id()))
        .next(Set.of());
  }
}
