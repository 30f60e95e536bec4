package depot.cluster.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SharedReadsTest {
  private final AtomicInteger count = new AtomicInteger();
  private final CountDownLatch released = new CountDownLatch(1);

  @Test
  void thoseWhoComeDuringAReadShareTheNext() throws Exception {
    var reads = new SharedReads<String, Integer>(Duration.ofDays(1));
    Future<Integer> first = beginStuck(reads);
    List<Future<Integer>> later =
        Stream.generate(() -> reads.read("a", count::incrementAndGet)).limit(100).toList();
    assertThat(reads.read("b", () -> 7).get()).isEqualTo(7);
    released.countDown();
    assertThat(first.get()).isEqualTo(1);
    for (Future<Integer> read : later) {
      assertThat(read.get()).isEqualTo(2);
    }
    assertThat(reads.read("a", count::incrementAndGet).get()).isEqualTo(3);
  }

  @Test
  void aStuckOrFailedReadHoldsUpNoOther() throws Exception {
    var reads = new SharedReads<String, Integer>(Duration.ofMillis(1));
    Future<Integer> first = beginStuck(reads);
    Future<Integer> failing =
        reads.read(
            "a",
            () -> {
              throw new IOException("no leader");
            });
    assertThatThrownBy(failing::get).hasRootCauseMessage("no leader");
    assertThat(reads.read("a", count::incrementAndGet).get()).isEqualTo(2);
    assertThat(first).isNotDone();
    released.countDown();
  }

  private Future<Integer> beginStuck(SharedReads<String, Integer> reads)
      throws InterruptedException {
    var begun = new CountDownLatch(1);
    Future<Integer> read =
        reads.read(
            "a",
            () -> {
              int number = count.incrementAndGet();
              begun.countDown();
              released.await();
              return number;
            });
    begun.await();
    return read;
  }
}
