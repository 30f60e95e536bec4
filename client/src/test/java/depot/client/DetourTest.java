package depot.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/// Where a batch goes that cannot go to its leader, and when.
class DetourTest {
  private static final List<URI> GIVEN = List.of(node(1), node(2), node(3));
  private static final URI LEADER = node(100);

  private long nowNanos;
  private final List<URI> probed = new ArrayList<>();
  private final NodeRotation nodes =
      new NodeRotation(GIVEN, () -> nowNanos, new SplittableRandom(1));
  private final ConnectionPool pool = new ConnectionPool(Exchange.CONNECT_TIMEOUT);
  private final BatchDispatcher dispatcher =
      new BatchDispatcher(nodes, pool, new Gateways(nodes, pool, probed::add));

  /// The leaders have answered since the given nodes did.
  @BeforeEach
  void learnLeaders() {
    GIVEN.forEach(this::answer);
    nowNanos += Duration.ofMillis(1).toNanos();
    IntStream.range(100, 300).mapToObj(DetourTest::node).forEach(this::answer);
  }

  @Test
  void hedgesAndRetriesShareTheFirstGivenNode() throws IOException {
    assertThat(hedge()).isEqualTo(GIVEN.getFirst());
    BatchDispatcher.Target retry =
        dispatcher.acquire(() -> Optional.of(LEADER), Set.of(LEADER), Duration.ofMinutes(1));
    assertThat(retry.node()).isEqualTo(GIVEN.getFirst());
    assertThat(probed).isEmpty();
  }

  @Test
  void aGivenNodeThatMayHaveGoneWithTheLeaderIsProbedBeforeItIsUsed() {
    nowNanos += Duration.ofSeconds(1).toNanos();
    assertThat(hedge()).isNotIn(GIVEN);
    assertThat(probed).isEqualTo(GIVEN);
    answer(GIVEN.getLast());
    assertThat(hedge()).isEqualTo(GIVEN.getLast());
  }

  @Test
  void aLeaderThatSavesLateIsUsedAgainAtOnce() throws IOException {
    nodes.markFailed(LEADER, true);
    nodes.noteSaved(LEADER);
    assertThat(
            dispatcher.acquire(() -> Optional.of(LEADER), Set.of(), Duration.ofMinutes(1)).node())
        .isEqualTo(LEADER);
  }

  /// A fifth of the batches are due for a hedge, which loses.
  @Test
  void aSlowClusterLeavesHedgesForTheLossOfAZone() {
    var budget = new HedgeBudget();
    for (int batch = 0; batch < 20_000; batch++) {
      if (batch % 5 == 0 && budget.tryTake(1 + batch % 100 / 100.0)) {
        budget.noteEnd();
      }
      budget.noteSuccess();
    }
    assertThat(IntStream.range(0, 200)).allMatch(_ -> budget.tryTake(2.5));
  }

  private URI hedge() {
    BatchDispatcher.Target target = dispatcher.tryOtherThan(LEADER).orElseThrow();
    target.lease().orElseThrow().release();
    return target.node();
  }

  private void answer(URI node) {
    nodes.add(node);
    nodes.noteAnswer(node);
    pool.tryLease(node).orElseThrow().release();
  }

  private static URI node(int number) {
    return URI.create("https://127.0.0.1:" + number);
  }
}
