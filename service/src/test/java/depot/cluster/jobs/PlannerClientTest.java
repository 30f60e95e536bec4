package depot.cluster.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import depot.cluster.FakeNetwork;
import depot.cluster.rpc.Peers;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class PlannerClientTest {
  private final FakeNetwork network = new FakeNetwork(4, 1, 1, 4);

  /// A rolling restart moved the request through `n2`, which is back.
  @Test
  void aPlannerThatHadAQuestionAndAnswersAgainCountsAsLeft() {
    network.peersOf("n2").serve(PlanJobServer.LIST, (_, _) -> new OpenRequest[0]);
    Peers peers = network.peersOf("n3");
    var planners = new PlannerClient(network.topologyOf("n3"), peers);
    network.dead.addAll(List.of("n0", "n1"));

    assertThat(planners.mayEndTheLast(Set.of("n0", "n1", "n2"))).isFalse();

    network.dead.add("n2");
    assertThat(planners.mayEndTheLast(Set.of("n0", "n1", "n2"))).isTrue();
  }
}
