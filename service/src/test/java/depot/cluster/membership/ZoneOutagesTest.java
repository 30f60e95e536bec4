package depot.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;

import depot.cluster.catalog.CatalogMap;
import depot.cluster.catalog.MapChange;
import depot.cluster.catalog.MapChange.PlaceGroups.Step;
import depot.cluster.catalog.PlacementPolicy;
import depot.cluster.catalog.TestClusterMaps;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/// Nine nodes, of which `n0`, `n3` and `n6` are one zone.
class ZoneOutagesTest {
  private final Set<String> silent = new HashSet<>();
  private long seconds = 30;
  private final ZoneOutages outages =
      new ZoneOutages(
          nodes -> nodes.stream().filter(it -> silent.contains(it.id())).toList(),
          Duration.ofSeconds(30),
          Duration.ofSeconds(600),
          () -> Duration.ofSeconds(seconds).toNanos());
  private CatalogMap map = TestClusterMaps.settledInThreeZones(9, 12);

  @Test
  void aSilentZoneIsRebuiltOnlyAfterItsOwnDelay() {
    silent.addAll(Set.of("n0", "n3", "n6"));
    map = TestClusterMaps.away(map, "n0");
    assertThat(copies()).isZero();
    map = TestClusterMaps.away(TestClusterMaps.away(map, "n3"), "n6");
    seconds = 599;
    assertThat(copies()).isZero();
    assertThat(steps()).anyMatch(step -> step.group().isCatalog());

    seconds = 600;
    assertThat(copies()).isEqualTo(12);
  }

  @Test
  void machinesInAZoneThatAnswersAreRepairedAsUsual() {
    silent.addAll(Set.of("n0", "n3"));
    map = TestClusterMaps.away(map, "n0");

    assertThat(copies()).isEqualTo(4);
  }

  @Test
  void aNodeThatDoesNotReturnWithItsZoneGetsTheUsualDelay() {
    silent.addAll(Set.of("n0", "n3", "n6"));
    map = TestClusterMaps.away(map, "n0");
    assertThat(copies()).isZero();
    silent.retainAll(Set.of("n0"));
    seconds += 30;
    assertThat(copies()).isZero();

    seconds++;
    assertThat(copies()).isEqualTo(4);
  }

  private List<Step> steps() {
    var _ = outages.discover(map, PlacementPolicy.next(map));
    return PlacementPolicy.next(map, silent, Set.of(), Set.of(), outages.awaitedNodes(map));
  }

  private long copies() {
    return new MapChange.PlaceGroups(steps())
        .applyTo(map).assignments().stream()
            .filter(it -> !it.group().isCatalog() && it.moving())
            .count();
  }
}
