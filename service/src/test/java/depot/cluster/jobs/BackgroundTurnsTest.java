package depot.cluster.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import depot.cluster.FakeNetwork;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BackgroundTurnsTest {
  private final FakeNetwork network = new FakeNetwork(3, 1);
  private volatile long nanos;
  private final BackgroundTurns first = turnsOf("n0");
  private final BackgroundTurns second = turnsOf("n1");
  private final BackgroundTurns third = turnsOf("n2");

  @Test
  void oneWorksAtATimeAndTheEarliestThatWaitsIsNext() {
    assertThat(third.take(true)).isTrue();
    assertThat(second.take(true)).isFalse();
    assertThat(first.take(true)).isFalse();

    third.end(0, true);

    assertThat(third.take(true)).isFalse();
    assertThat(second.take(true)).isFalse();
    assertThat(first.take(true)).isTrue();
  }

  @Test
  void allRestAfterOnesFailure() {
    assertThat(first.take(true)).isTrue();
    first.end(20, false);

    nanos = 19_000_000_000L;
    assertThat(second.take(true)).isFalse();
    nanos = 20_000_000_000L;
    assertThat(second.take(true)).isTrue();
  }

  @Test
  void aSearchWaitsForAllOtherWorkAndHoldsUpOnlySearches() {
    assertThat(first.take(false)).isTrue();
    assertThat(second.take(false)).isFalse();
    assertThat(third.take(true)).isTrue();
    first.end(0, false);

    assertThat(first.take(false)).isFalse();
  }

  @Test
  void aDeadPlannerHoldsNoTurn() {
    assertThat(first.take(true)).isTrue();
    network.dead.add("n0");

    assertThat(second.take(true)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void plannersOfTwoZonesWorkAtOnceUnlessTheyShareAHost(boolean shared) {
    var zones = new FakeNetwork(3, 1, 2, 3, node -> shared ? "h" : "h" + node);
    List<BackgroundTurns> turns =
        Stream.of("n0", "n1", "n2").map(node -> turnsOf(node, zones)).toList();

    assertThat(turns.stream().map(it -> it.take(true))).containsExactly(true, !shared, false);
  }

  private BackgroundTurns turnsOf(String node) {
    return turnsOf(node, network);
  }

  private BackgroundTurns turnsOf(String node, FakeNetwork network) {
    var turns =
        new BackgroundTurns(
            new PlannerClient(network.topologyOf(node), network.peersOf(node)), () -> nanos);
    turns.serve();
    return turns;
  }
}
