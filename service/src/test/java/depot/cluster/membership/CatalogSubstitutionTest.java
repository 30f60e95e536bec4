package depot.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;

import depot.cluster.catalog.CatalogMap;
import depot.cluster.catalog.ClusterConfig;
import depot.cluster.catalog.MapChange;
import depot.cluster.catalog.MapChange.PlaceGroups.Step;
import depot.cluster.catalog.Member;
import depot.cluster.catalog.NodeRole;
import depot.cluster.catalog.TestClusterMaps;
import depot.cluster.rpc.GroupId;
import depot.geometry.Space;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CatalogSubstitutionTest {
  private CatalogMap map = TestClusterMaps.settledInThreeZones(9, 3);
  private List<String> five = map.assignment(GroupId.CATALOG).orElseThrow().replicas();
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

  @Test
  void inACrowdOnlyAnotherSeedTakesASilentSeedsPlace() {
    for (int seeds : List.of(5, 9)) {
      List<Member> nodes =
          IntStream.range(0, 120)
              .mapToObj(i -> {
                List<NodeRole> roles = List.of(i < seeds ? NodeRole.CATALOG : NodeRole.DATA);
                return new Member("n" + i, "n" + i, 1, 2, "m" + i, roles, List.of())
                    .inZone("z" + i % 3);
              })
              .toList();
      var found =
          new MapChange.Found("id", new ClusterConfig(Space.GEO, 3, 3, 3), nodes.subList(0, 5));
      map = found.firstMap();
      nodes.forEach(node -> map = new MapChange.Join(node).applyTo(map));
      map = TestClusterMaps.settled(map);
      five = map.assignment(GroupId.CATALOG).orElseThrow().replicas();

      assertThat(next("n0", false).isPresent()).isEqualTo(seeds == 9);
      CatalogMap later = TestClusterMaps.settled(TestClusterMaps.away(map, "n0"));
      assertThat(later.replicas(GroupId.CATALOG)).hasSize(5).doesNotContain(nodes.getFirst());
    }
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
