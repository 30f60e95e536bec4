package depot.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;

import depot.cluster.catalog.CatalogMap;
import depot.cluster.catalog.GroupAssignment;
import depot.cluster.catalog.MapChange;
import depot.cluster.catalog.PlacementPolicy;
import depot.cluster.catalog.TestClusterMaps;
import depot.cluster.rpc.GroupId;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/// The catalog's members in every layout of five to seven machines over zones. The lab's model
/// shows what each number of members outlives.
class ZoneLayoutsTest {
  /// Each letter is the zone of one machine.
  static Stream<String> layouts() {
    return IntStream.rangeClosed(5, 7).boxed().flatMap(machines -> completions("a", machines));
  }

  private static Stream<String> completions(String start, int machines) {
    char last = start.charAt(start.length() - 1);
    return start.length() == machines
        ? Stream.of(start)
        : Stream.of(last, (char) (last + 1)).flatMap(next -> completions(start + next, machines));
  }

  @ParameterizedTest
  @MethodSource("layouts")
  void aSilentMemberBlocksNoRestartUnlessItsZoneHasNoOtherMachine(String zones) {
    CatalogMap healthy =
        TestClusterMaps.settled(
            TestClusterMaps.formed(
                IntStream.range(0, zones.length())
                    .mapToObj(i -> TestClusterMaps.node(i, i).inZone("z" + zones.charAt(i)))
                    .toList(),
                5));
    List<String> before = catalogOf(healthy).replicas();
    boolean outlivesAZone = zones.contains("c");
    assertThat(healthy.majoritySpansZones(before)).isEqualTo(outlivesAZone);

    for (String silent : before) {
      CatalogMap map = placed(placed(healthy, before, List.of(silent)), before, List.of(silent));
      List<String> members = new CatalogMembers(map, catalogOf(map), before).wanted(_ -> false);
      members =
          new CatalogMembers(map, catalogOf(map), members)
              .withoutOneOf(List.of(silent))
              .orElse(members);

      char zone = zones.charAt(Integer.parseInt(silent.substring(1)));
      if (before.size() == 3 && zones.indexOf(zone) == zones.lastIndexOf(zone)) {
        assertThat(members)
            .as("with a fourth, the large zone's loss would stop it")
            .isEqualTo(before);
      } else {
        assertThat(members)
            .as("beside %s", silent)
            .hasSizeGreaterThanOrEqualTo(members.contains(silent) ? 4 : 3);
      }
      assertThat(map.majoritySpansZones(members) || !outlivesAZone).isTrue();

      if (catalogOf(map).moving()) {
        CatalogMap away = placed(TestClusterMaps.away(map, silent), members, List.of(silent));
        assertThat(new CatalogMembers(away, catalogOf(away), members).wanted(_ -> false))
            .as("once it is away")
            .hasSameSizeAs(before)
            .doesNotContain(silent);
      }
    }
  }

  /// After one round of the [PlacementDriver].
  private static CatalogMap placed(CatalogMap map, List<String> members, List<String> silent) {
    var substitution =
        new CatalogSubstitution(
            map, members, silent, _ -> List.of(), node -> !silent.contains(node.id()));
    return new MapChange.PlaceGroups(
            substitution.next(Set.of()).map(List::of).orElseGet(() -> PlacementPolicy.next(map)))
        .applyTo(map);
  }

  private static GroupAssignment catalogOf(CatalogMap map) {
    return map.assignment(GroupId.CATALOG).orElseThrow();
  }
}
