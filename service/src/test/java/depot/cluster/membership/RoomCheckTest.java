package depot.cluster.membership;

import static java.util.Optional.empty;
import static org.assertj.core.api.Assertions.assertThat;

import depot.cluster.catalog.CatalogMap;
import depot.cluster.catalog.MapChange.PlaceGroups.Step;
import depot.cluster.catalog.MapChange.SplitShards;
import depot.cluster.catalog.Member;
import depot.cluster.catalog.PartitionWeights;
import depot.cluster.catalog.PlacementPolicy;
import depot.cluster.catalog.TestClusterMaps;
import depot.cluster.rpc.GroupId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class RoomCheckTest {
  private static final long GIB = 1L << 30;

  private final CatalogMap map =
      TestClusterMaps.settled(TestClusterMaps.formed(TestClusterMaps.nodes(12), 1));
  private final List<String> holders = map.assignment(GroupId.of(0)).orElseThrow().replicas();
  private final List<String> others =
      map.members().stream().map(Member::id).filter(it -> !holders.contains(it)).toList();

  /// Beyond the reserve of 1 GiB. Any other node has plenty, and one with less than nothing is
  /// silent.
  private final Map<String, Long> freeGib = new HashMap<>();

  private final List<Member> asked = new ArrayList<>();
  private final AtomicLong nanos = new AtomicLong();
  private final RoomCheck check = new RoomCheck(this::reports, nanos::get);

  @Test
  void aSplitAsksOnlyTheChosenNodesWhileTheyAreFit() {
    assertThat(children()).hasSize(2);
    assertThat(asked).hasSize(6);
  }

  @Test
  void childrenGoOnlyToNodesThatAnswerAndCanRewriteThem() {
    List<String> chosen = children().getFirst().target();
    freeGib.put(chosen.get(0), -1L);
    freeGib.put(chosen.get(1), 3L);

    assertThat(children())
        .hasSize(2)
        .flatMap(Step::target)
        .doesNotContain(chosen.get(0), chosen.get(1));
  }

  @Test
  void aLargeReplicaIsRepairedOnlyWhereItFitsTwice() {
    others.forEach(node -> freeGib.put(node, 9L));
    assertThat(repairs(40)).isEmpty();

    freeGib.put(others.getLast(), 10L);
    nanos.addAndGet(1_000_000_000);
    assertThat(repairs(40))
        .singleElement()
        .satisfies(step -> assertThat(step.target()).contains(others.getLast()));
  }

  @Test
  void aSmallRepairWaitsForNoAnswer() {
    assertThat(repairs(1)).hasSize(1);
    assertThat(asked).isEmpty();
  }

  private List<Step> children() {
    CatalogMap split =
        new SplitShards(List.of(new SplitShards.Split(0, 0, 1, 2 * GIB, 2 * GIB))).applyTo(map);
    PartitionWeights weights = PartitionWeights.EQUAL.withGrowth(split, 0);
    Function<Set<String>, List<Step>> plan =
        unfit -> PlacementPolicy.ofAdded(split, unfit, weights);
    return check.fitting(split, weights, plan.apply(Set.of()), plan);
  }

  /// @param weight in eighths of a GiB
  private List<Step> repairs(int weight) {
    CatalogMap away = TestClusterMaps.away(map, holders.getLast());
    var weights = new PartitionWeights(Map.of(GroupId.of(0), weight), true);
    Function<Set<String>, List<Step>> plan =
        unfit -> PlacementPolicy.next(away, unfit, Set.of(), Set.of(), Set.of(), weights);
    return check.fitting(away, weights, plan.apply(Set.of()), plan).stream()
        .filter(it -> !it.group().isCatalog())
        .toList();
  }

  private Map<String, NodeReport> reports(List<Member> nodes) {
    asked.addAll(nodes);
    var answers = new HashMap<String, NodeReport>();
    for (Member node : nodes) {
      long free = freeGib.getOrDefault(node.id(), 90L);
      if (free >= 0) {
        answers.put(
            node.id(),
            new NodeReport(
                node.machine(),
                empty(),
                empty(),
                (free + 1) * GIB,
                100 * GIB,
                List.of(),
                empty(),
                empty(),
                empty()));
      }
    }
    return answers;
  }
}
