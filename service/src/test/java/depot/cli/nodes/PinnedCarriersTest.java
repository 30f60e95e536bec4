package depot.cli.nodes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import depot.cli.Main;
import depot.cli.local.FreePorts;
import depot.cluster.TestCluster;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import jdk.management.VirtualThreadSchedulerMXBean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// The deadlock of journal/bugs/frozen-start.md, in the process of a starting node.
class PinnedCarriersTest {
  private static final int CARRIERS = 8;
  private static final String DEADLOCKED = "every carrier waits for the class";
  private static final String RESTORED = "the carriers are as few as before";

  @Test
  void aNodeAnswersAgainAfterEveryCarrierHasWaitedForAClass(@TempDir Path directory)
      throws IOException {
    int port = FreePorts.freeRun(0, 2, Set.of(), new Random());
    Path output = directory.resolve("output");
    Process node =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+UnlockDiagnosticVMOptions",
                "-XX:-ReduceAllocationMerges",
                "-Djdk.virtualThreadScheduler.parallelism=" + CARRIERS,
                "-cp",
                System.getProperty("java.class.path"),
                DeadlockedNode.class.getName(),
                "node",
                "--dir=" + directory.resolve("node"),
                "--port=" + port,
                "--seeds=127.0.0.1:1")
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    try {
      awaitLine(output, " listens at ");
      node.getOutputStream().close();
      awaitLine(output, DEADLOCKED);

      URI health = URI.create("http://127.0.0.1:%s/healthz".formatted(port));
      var connection = (HttpURLConnection) health.toURL().openConnection(Proxy.NO_PROXY);
      connection.setReadTimeout((int) TestCluster.TIMEOUT.toMillis());
      assertThat(connection.getResponseCode()).isEqualTo(200);
      awaitLine(output, RESTORED);
    } finally {
      node.destroyForcibly().onExit().join();
    }
  }

  private static void awaitLine(Path output, String text) {
    await()
        .atMost(TestCluster.TIMEOUT)
        .untilAsserted(() -> assertThat(Files.readString(output)).contains(text));
  }

  /// Runs a node, and forces the schedule once its input has ended.
  static final class DeadlockedNode {
    /// It stands for any that both a class's loading and a virtual thread may take, such as a
    /// jar's.
    private static final Object LOCK = new Object();

    private static final class ColdClass {
      static {
        takeLock();
      }

      static void use() {}
    }

    private DeadlockedNode() {}

    public static void main(String[] arguments) throws IOException, InterruptedException {
      Thread.ofPlatform().start(() -> Main.main(arguments));
      var _ = System.in.read();
      Thread initialiser;
      synchronized (LOCK) {
        awaitBlocked(Thread.startVirtualThread(() -> takeLock()));
        initialiser = Thread.ofPlatform().start(() -> ColdClass.use());
        awaitBlocked(initialiser);
        var pinned = new AtomicInteger();
        Runnable useClass =
            () -> {
              pinned.incrementAndGet();
              ColdClass.use();
            };
        // From many threads, so that none of the scheduler's queues stays empty.
        for (int i = 0; i < 8 * CARRIERS; i++) {
          Thread.ofPlatform().start(() -> Thread.startVirtualThread(useClass)).join();
        }
        sleepUntil(() -> pinned.get() >= CARRIERS);
      }
      System.out.println(DEADLOCKED);
      initialiser.join();
      var scheduler = ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);
      sleepUntil(() -> scheduler.getParallelism() == CARRIERS);
      System.out.println(RESTORED);
    }

    private static void takeLock() {
      synchronized (LOCK) {
        Thread.onSpinWait();
      }
    }

    private static void awaitBlocked(Thread thread) throws InterruptedException {
      sleepUntil(() -> thread.getState() == Thread.State.BLOCKED);
    }

    private static void sleepUntil(BooleanSupplier condition) throws InterruptedException {
      do {
        Thread.sleep(10);
      } while (!condition.getAsBoolean());
    }
  }
}
