package depot.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class StrangerTurnsTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final StrangerTurns turns = new StrangerTurns();
  private final CompletableFuture<Void> mayEnd = new CompletableFuture<>();

  @AfterEach
  void release() {
    mayEnd.complete(null);
  }

  @Test
  void stepsThatHaveEndedTheirTurnsHoldUpNoOthers() {
    var waiting = new AtomicInteger();
    for (int step = 0; step < 3 * StrangerTurns.MAX_AT_ONCE; step++) {
      turns.add(
          "stranger",
          () -> {
            StrangerTurns.endCurrent();
            waiting.incrementAndGet();
            mayEnd.join();
          });
    }

    await().atMost(TIMEOUT).until(() -> waiting.get() == 3 * StrangerTurns.MAX_AT_ONCE);
  }

  /// All turns but one stay taken, so the order is exact.
  @Test
  void aWaveFromOneAddressDelaysAnotherByOneStep() {
    var order = new CopyOnWriteArrayList<String>();
    var lastTurn = new CompletableFuture<Void>();
    for (int step = 1; step < StrangerTurns.MAX_AT_ONCE; step++) {
      turns.add("stranger", mayEnd::join);
    }
    turns.add("stranger", lastTurn::join);
    for (int step = 0; step < 200; step++) {
      String name = "stranger " + step;
      turns.add("stranger", () -> order.add(name));
    }
    Runnable ofClosedConnection = () -> order.add("closed");
    turns.add("peer", ofClosedConnection);
    turns.add("peer", () -> order.add("peer"));
    turns.remove("peer", ofClosedConnection);
    lastTurn.complete(null);

    await().atMost(TIMEOUT).until(() -> order.contains("stranger 199"));
    assertThat(order).hasSize(201).startsWith("stranger 0", "peer");
  }
}
