package depot.cluster.tree;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/// One thread, on a clock that gains a second whenever it is read.
class SurveyorsTest {
  private final AtomicLong nanos = new AtomicLong();
  private final ExecutorService thread = Executors.newSingleThreadExecutor();
  private final Surveyors surveyors = new Surveyors(thread, () -> nanos.addAndGet(1_000_000_000));
  private final CompletableFuture<Boolean> ended = new CompletableFuture<>();

  @AfterEach
  void end() {
    ended.complete(true);
    thread.close();
  }

  @Test
  void aBlockedSurveyHangsAndSoDoesOneBehindIt() {
    BooleanSupplier blocked = surveyors.start(ended::join);
    BooleanSupplier behind = surveyors.start(() -> {});
    await().until(blocked::getAsBoolean);
    await().until(behind::getAsBoolean);
  }

  @Test
  void aBusySurveyNeverHangsAndNorDoesOneBehindIt() {
    var steps = new AtomicLong();
    BooleanSupplier busy =
        surveyors.start(() -> {
          while (!ended.isDone()) {
            steps.incrementAndGet();
          }
        });
    BooleanSupplier behind = surveyors.start(() -> {});
    for (int look = 0; look < 15; look++) {
      long before = steps.get();
      await().until(() -> steps.get() > before);
      assertThat(busy.getAsBoolean()).isFalse();
      assertThat(behind.getAsBoolean()).isFalse();
    }
  }
}
