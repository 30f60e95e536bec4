package depot.cluster.membership;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import depot.cluster.FakeNetwork;
import depot.cluster.catalog.Member;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class StatusCollectorTest {
  private final FakeNetwork network = new FakeNetwork(400, 1);
  private final List<StatusCollector> collectors =
      network.members().stream().map(this::collectorOn).toList();

  @Test
  void everyLiveNodeReportsThoughAggregatorsAreDeadAndNoNodeCallsMany() {
    network.dead.addAll(List.of("n20", "n40", "n59", "n61"));

    var reports = collectors.get(1).of(network.members());

    assertThat(reports).hasSize(396).doesNotContainKeys("n20", "n40", "n59", "n61");
    reports.forEach((node, report) -> assertThat(report.problem()).contains(node));
    assertThat(
            network.sent.stream().collect(groupingBy(FakeNetwork.Sent::from, counting())).values())
        .allMatch(calls -> calls < 50);
  }

  @Test
  void whileAllAnswerNoNodeConnectsToMoreThanSixteen() {
    assertThat(collectors.get(399).of(network.members())).hasSize(400);

    assertThat(
            network.sent.stream()
                .collect(groupingBy(FakeNetwork.Sent::from, mapping(FakeNetwork.Sent::to, toSet())))
                .values())
        .allMatch(callees -> callees.size() <= 16);
  }

  private StatusCollector collectorOn(Member node) {
    return new StatusCollector(
        network.transportOf(node.id()),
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
