package depot.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class PeriodicTaskTest {
  private static final Duration NEVER = Duration.ofDays(1);

  @Test
  void aFailedRoundIsRepeated() throws InterruptedException {
    var rounds = new CountDownLatch(3);
    PeriodicTask.Round failing =
        () -> {
          rounds.countDown();
          throw new IOException("expected");
        };
    try (var _ = new PeriodicTask("failing", Duration.ofMillis(1), failing)) {
      rounds.await();
    }
  }

  @Test
  void aRoundThatEndsInAnErrorIsRepeated() throws InterruptedException {
    var rounds = new CountDownLatch(3);
    PeriodicTask.Round failing =
        () -> {
          rounds.countDown();
          throw new StackOverflowError("expected");
        };
    try (var _ = new PeriodicTask("failing", Duration.ofMillis(1), failing)) {
      rounds.await();
    }
  }

  @Test
  void wakingEndsTheDelay() throws InterruptedException {
    var ran = new CountDownLatch(1);
    try (var task =
        PeriodicTask.withFixedDelay(Threads.virtual("woken"), NEVER, NEVER, ran::countDown)) {
      assertThat(ran.getCount()).isOne();
      task.wake();
      ran.await();
    }
  }

  @Test
  void closingLetsARoundFinish() throws InterruptedException {
    assertThat(roundIsInterrupted(false)).isFalse();
  }

  @Test
  void closingNowInterruptsARound() throws InterruptedException {
    assertThat(roundIsInterrupted(true)).isTrue();
  }

  private static boolean roundIsInterrupted(boolean now) throws InterruptedException {
    var running = new CompletableFuture<Thread>();
    var closed = new CompletableFuture<Boolean>();
    var interrupted = new AtomicBoolean();
    PeriodicTask task =
        PeriodicTask.withFixedDelay(
            Threads.daemon("closed"),
            Duration.ZERO,
            NEVER,
            () -> {
              running.complete(Thread.currentThread());
              closed.join();
              interrupted.set(Thread.currentThread().isInterrupted());
            });
    Thread thread = running.join();
    if (now) {
      task.closeNow();
    } else {
      task.close();
    }
    closed.complete(true);
    thread.join();
    return interrupted.get();
  }
}
