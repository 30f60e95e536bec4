package depot.cluster.membership;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import depot.cluster.FakeNetwork;
import depot.cluster.catalog.Member;
import depot.cluster.rpc.Timeouts;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

class StatusCollectorTest {
  /// A dead node refuses at once, so no helper here needs to be taken for slow.
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  private final FakeNetwork network = new FakeNetwork(400, 1);
  private final List<StatusCollector> collectors =
      network.members().stream().map(node -> collectorOn(network, node)).toList();

  /// Calls have real timeouts, which loading their classes must not use up.
  @BeforeAll
  static void loadClasses() {
    var small = new FakeNetwork(100, 1);
    List<StatusCollector> all = small.members().stream().map(it -> collectorOn(small, it)).toList();
    small.dead.add("n1");
    var _ = all.getFirst().of(small.members(), Timeouts.CALL);
  }

  @Test
  void everyLiveNodeReportsThoughAggregatorsAreDeadAndNoNodeCallsMany() {
    network.dead.addAll(List.of("n20", "n40", "n59", "n61"));

    var reports = collectors.get(1).of(network.members(), Timeouts.CALL);

    assertThat(reports).hasSize(396).doesNotContainKeys("n20", "n40", "n59", "n61");
    reports.forEach((node, report) -> assertThat(report.problem()).contains(node));
    assertThat(
            network.sent.stream().collect(groupingBy(FakeNetwork.Sent::from, counting())).values())
        .allMatch(calls -> calls < 50);
  }

  @Test
  void whileAllAnswerNoNodeConnectsToMoreThanSixteen() {
    assertThat(collectors.get(399).of(network.members(), Timeouts.CALL)).hasSize(400);

    assertThat(
            network.sent.stream()
                .collect(groupingBy(FakeNetwork.Sent::from, mapping(FakeNetwork.Sent::to, toSet())))
                .values())
        .allMatch(callees -> callees.size() <= 16);
  }

  @Test
  void noNodeOfASilentZoneIsAskedToHelpSoEachIsAskedOnce() {
    var zones = new FakeNetwork(900, 1, 3);
    List<StatusCollector> all = zones.members().stream().map(it -> collectorOn(zones, it)).toList();
    zones.members().stream()
        .filter(node -> node.zone().equals("z1"))
        .forEach(node -> zones.dead.add(node.id()));

    assertThat(all.getFirst().of(zones.members(), Timeouts.CALL)).hasSize(600);

    assertThat(zones.sent).filteredOn(call -> zones.dead.contains(call.to())).hasSize(300);
    assertThat(zones.sent.stream().collect(groupingBy(FakeNetwork.Sent::from, counting())).values())
        .allMatch(calls -> calls <= 32);
  }

  @Test
  void everyLiveNodeReportsThoughEveryHelperIsDead() {
    network.members().stream().skip(1).limit(390).forEach(node -> network.dead.add(node.id()));

    assertThat(collectors.getFirst().of(network.members(), Timeouts.CALL)).hasSize(10);
  }

  private static StatusCollector collectorOn(FakeNetwork network, Member node) {
    return new StatusCollector(
        network.transportOf(node.id()),
        node,
        network::members,
        PATIENCE,
        () ->
            new NodeReport(
                node.machine(),
                Optional.empty(),
                Optional.of(node.id()),
                0,
                0,
                List.of(),
                Optional.of("0.1.0"),
                Optional.empty(),
                Optional.empty()));
  }
}
