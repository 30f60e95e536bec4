package depot.raft;

import depot.raft.TestGroup.Node;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LongLinkTest {
  @Test
  void severalAppendsAreInFlightAndABrokenLinkLosesNone(@TempDir Path root) throws Exception {
    var writing = new AtomicBoolean(true);
    try (var group = new TestGroup(root, 3, 3)) {
      for (Node from : group.nodes()) {
        group.nodes().forEach(to -> group.link(from, to).latency = Duration.ofMillis(20));
      }
      try (var writers = Executors.newVirtualThreadPerTaskExecutor()) {
        for (int i = 0; i < 8; i++) {
          writers.execute(() -> {
            while (writing.get()) {
              group.write(1);
            }
          });
        }
        try {
          for (Node node : group.nodes()) {
            group.nodes().forEach(it -> group.isolate(it, true));
            group.nodes().forEach(it -> group.isolate(it, false));
            group.makeLeader(node);
            TestGroup.eventually(() -> group.nodes().stream().anyMatch(it -> mostInFlight(it) > 1));
          }
        } finally {
          writing.set(false);
        }
      }
      group.assertNothingLost();
    }
  }

  /// A follower that has been cut off may be starting again.
  private static int mostInFlight(Node node) {
    return Stalls.runningNow(node).stream()
        .flatMap(replica -> replica.adapter().senders().values().stream())
        .mapToInt(it -> ((Collection<?>) Stalls.read(Stalls.read(it, "window"), "inFlight")).size())
        .max()
        .orElse(0);
  }
}
