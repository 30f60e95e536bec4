package depot.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import depot.KnownBug;
import depot.runtime.Timing;
import depot.server.api.RouteFixture;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/// Isolated, since one test takes every carrier of virtual threads.
@Isolated
class BatchAllowanceTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final int LARGE_BYTES = 6 << 20;

  private final AtomicReference<Duration> lag = new AtomicReference<>(Duration.ZERO);
  private final AtomicInteger measurements = new AtomicInteger();
  private final AtomicLong nanos = new AtomicLong();
  private final BatchAllowance allowance =
      new BatchAllowance(
          () -> {
            LockSupport.parkNanos(100_000);
            measurements.incrementAndGet();
            return lag.get();
          },
          nanos::get);
  private final List<BatchAllowance.Turn> turns = new ArrayList<>();

  @AfterEach
  void letTheMeasuringEnd() {
    lag.set(Duration.ZERO);
    turns.forEach(BatchAllowance.Turn::end);
  }

  @Test
  void aStarvedNodeWorksOnFewBatchesUntilItHasTimeAgain() throws InterruptedException {
    assertThat(takeAll("0")).isEqualTo(1000);
    lagBy(Duration.ofSeconds(1));
    turns.forEach(BatchAllowance.Turn::end);
    turns.clear();

    assertThat(takeAll("0")).isEqualTo(16);

    lagBy(Duration.ZERO);
    assertThat(takeAll("0")).isEqualTo(1000);
  }

  @Test
  void aStuckPartitionBlocksNoOther() throws Exception {
    takeAll("stuck");
    lagBy(Duration.ofSeconds(1));

    assertThat(takeAll("healthy")).isEqualTo(1);
    var next = new FutureTask<>(() -> allowance.take("healthy", 1, TIMEOUT));
    Thread waiter = Thread.startVirtualThread(next);
    await().atMost(TIMEOUT).until(() -> waiter.getState() == Thread.State.TIMED_WAITING);
    turns.removeLast().end();
    turns.add(next.get().orElseThrow());
  }

  @Test
  void largeBatchesThatAreStuckKeepOutOnlyThoseOfTheirOwnPartition() throws InterruptedException {
    assertThat(takeLarge("stuck")).isTrue();
    assertThat(takeLarge("stuck")).isTrue();
    // First, or the measuring could end once both are set aside.
    lagBy(Duration.ofSeconds(1));
    nanos.addAndGet(Timing.Http.BATCH_TURN_TIMEOUT.toNanos() - 1);
    lagBy(Duration.ofSeconds(1));

    assertThat(takeLarge("stuck")).isFalse();
    assertThat(takeAll("healthy")).isEqualTo(16);
    assertThat(takeLarge("healthy")).isTrue();
  }

  @Test
  void smallBatchesOfManyPartitionsLeaveATurnForOneLargeBatch() throws Exception {
    for (int partition = 0; partition < 64; partition++) {
      turns.add(allowance.take("p" + partition, 1, Duration.ZERO).orElseThrow());
    }
    lagBy(Duration.ofSeconds(1));

    assertThat(takeLarge("p0")).isTrue();
    assertThat(takeLarge("p1")).isFalse();
    var next = new FutureTask<>(() -> allowance.take("p1", LARGE_BYTES, TIMEOUT));
    Thread waiter = Thread.startVirtualThread(next);
    await().atMost(TIMEOUT).until(() -> waiter.getState() == Thread.State.TIMED_WAITING);
    turns.removeLast().end();
    turns.add(next.get().orElseThrow());
  }

  /// The node is so starved that the thread that measures its lag has not woken yet.
  @Test
  void theFirstWaveOfAFloodIsHeldBackToo() throws InterruptedException {
    var firstLag = new CompletableFuture<Duration>();
    var cold = new BatchAllowance(firstLag::join, nanos::get);
    for (int batch = 0; batch < 384; batch++) {
      cold.take("0", 1, Duration.ZERO).ifPresent(turns::add);
    }
    firstLag.complete(Duration.ZERO);

    KnownBug.expectFailure(
        "KL25",
        "actual: 384 to be less",
        () -> assertThat(turns.size()).as("batches ahead of a plan").isLessThan(384));
  }

  @Test
  void aMeasurementThatIsOverdueHoldsBatchesBackAlready() throws InterruptedException {
    var firstLag = new CompletableFuture<Duration>();
    var cold = new BatchAllowance(firstLag::join, nanos::get);
    for (int batch = 0; batch < 384; batch++) {
      cold.take("0", 1, Duration.ZERO).ifPresent(turns::add);
      nanos.addAndGet(Duration.ofMillis(2).toNanos());
    }
    firstLag.complete(Duration.ZERO);

    assertThat(turns).as("those of the first 75 ms").hasSize(38);
  }

  /// Nothing but the lag of virtual threads differs from an idle node, which would take them all.
  @Test
  void aNodeWhoseThreadsLagHoldsBatchesBackAndAnswersOtherRequests() throws IOException {
    var mayEnd = new CountDownLatch(1);
    Router.Route save =
        call -> {
          var _ = call.body(1 << 20);
          mayEnd.await();
          return HttpReply.json(200, List.of());
        };
    try (var node =
        new RouteFixture(router ->
            router
                .put("/v1/partitions/{p}/batches/{id}", save)
                .get("/v1/plans", _ -> HttpReply.json(200, List.of())))) {
      var replies = new ArrayList<CompletableFuture<HttpResponse<String>>>();
      await()
          .atMost(TIMEOUT)
          .until(() -> {
            replies.add(node.putCsv("/v1/partitions/0/batches/b", "1".repeat(300_000)));
            occupyEveryCarrier();
            return replies.stream().anyMatch(CompletableFuture::isDone);
          });

      assertThat(
              replies.stream()
                  .filter(CompletableFuture::isDone)
                  .findFirst()
                  .orElseThrow()
                  .join()
                  .body())
          .contains("short of processor time");
      assertThat(node.get("/v1/plans").join().statusCode()).isEqualTo(200);
    } finally {
      mayEnd.countDown();
    }
  }

  private static void occupyEveryCarrier() throws InterruptedException {
    long endNanos = System.nanoTime() + Duration.ofMillis(300).toNanos();
    Runnable spin =
        () -> {
          while (endNanos - System.nanoTime() > 0) {
            Thread.onSpinWait();
          }
        };
    for (Thread thread :
        Stream.generate(() -> Thread.startVirtualThread(spin))
            .limit(Runtime.getRuntime().availableProcessors())
            .toList()) {
      thread.join();
    }
  }

  private void lagBy(Duration time) {
    lag.set(time);
    int enough = measurements.get() + 100;
    await().atMost(TIMEOUT).until(() -> measurements.get() > enough);
  }

  private boolean takeLarge(String partition) throws InterruptedException {
    Optional<BatchAllowance.Turn> turn = allowance.take(partition, LARGE_BYTES, Duration.ZERO);
    turn.ifPresent(turns::add);
    return turn.isPresent();
  }

  /// How many small batches are admitted without waiting, up to a thousand.
  private int takeAll(String partition) throws InterruptedException {
    for (int count = 0; count < 1000; count++) {
      Optional<BatchAllowance.Turn> turn = allowance.take(partition, 1, Duration.ZERO);
      if (turn.isEmpty()) {
        return count;
      }
      turns.add(turn.get());
    }
    return 1000;
  }
}
