package depot.cluster.tree;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// One slot, on a clock that gains a second whenever it is read.
class QueryExecutorTest {
  private static final QueryOwner WHAT_IF = new QueryOwner(1, AggregationTree.Priority.NORMAL);
  private static final QueryOwner OTHER = new QueryOwner(2, AggregationTree.Priority.NORMAL);
  private static final QueryOwner NIGHTLY = new QueryOwner(3, AggregationTree.Priority.SCHEDULED);

  private final AtomicLong nanos = new AtomicLong();
  private final ExecutorService thread = Executors.newCachedThreadPool();
  private final QueryExecutor executor =
      new QueryExecutor(thread, 1, () -> nanos.addAndGet(1_000_000_000));
  private final CompletableFuture<Boolean> ended = new CompletableFuture<>();

  @AfterEach
  void end() {
    ended.complete(true);
    thread.close();
  }

  @Test
  void aBlockedQueryHangsAndSoDoesOneBehindIt() {
    QueryExecutor.Job blocked = executor.start(WHAT_IF, _ -> ended.join());
    QueryExecutor.Job behind = executor.start(WHAT_IF, _ -> {});
    await().until(blocked::hangs);
    await().until(behind::hangs);
  }

  @Test
  void aBusyQueryNeverHangsAndNorDoesOneBehindIt() {
    var steps = new AtomicLong();
    QueryExecutor.Job busy =
        executor.start(
            WHAT_IF,
            _ -> {
              while (!ended.isDone()) {
                steps.incrementAndGet();
              }
            });
    QueryExecutor.Job behind = executor.start(WHAT_IF, _ -> {});
    for (int look = 0; look < 15; look++) {
      long before = steps.get();
      await().until(() -> steps.get() > before);
      assertThat(busy.hangs()).isFalse();
      assertThat(behind.hangs()).isFalse();
    }
  }

  @Test
  void ownersShareTimeByWeightHoweverManyQueriesEachHas() {
    var clock = new AtomicLong();
    var fair = new QueryExecutor(thread, 1, clock::get);
    var begin = new CompletableFuture<Boolean>();
    var steps = new ConcurrentHashMap<QueryOwner, Integer>();
    for (QueryOwner owner : List.of(WHAT_IF, WHAT_IF, WHAT_IF, OTHER, NIGHTLY)) {
      fair.start(
          owner,
          yieldPoint -> {
            begin.join();
            while (clock.addAndGet(10_000_000) <= 660 * 10_000_000L) {
              steps.merge(owner, 1, Integer::sum);
              yieldPoint.run();
            }
            ended.complete(true);
          });
    }
    begin.complete(true);
    ended.join();
    await().until(() -> clock.get() == 665 * 10_000_000L);
    assertThat(steps).isEqualTo(Map.of(WHAT_IF, 10, OTHER, 10, NIGHTLY, 640));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aQueryThatGetsNoThreadIsRefusedAndHarmsNoOther(boolean atTheSystemsLimit) {
    var begun = new ArrayDeque<Runnable>();
    var hasThreads = new AtomicBoolean(true);
    Executor threads =
        task -> {
          if (hasThreads.get()) {
            begun.add(task);
          } else if (atTheSystemsLimit) {
            throw new OutOfMemoryError("unable to create native thread");
          } else {
            throw new RejectedExecutionException("shut down");
          }
        };
    var scarce = new QueryExecutor(threads, 1, () -> 0);
    var events = new ArrayList<String>();
    Consumer<String> start =
        name ->
            scarce
                .start(WHAT_IF, _ -> events.add(name + " ran"))
                .whenRefused(() -> events.add(name + " refused"));
    start.accept("first");
    start.accept("queued");

    hasThreads.set(false);
    begun.remove().run();
    start.accept("new");
    hasThreads.set(true);
    start.accept("later");
    begun.remove().run();

    assertThat(events).containsExactly("first ran", "queued refused", "new refused", "later ran");
  }

  @Test
  void aCancelledQueryStopsWhetherItRunsIsPausedOrHasNotBegun() {
    var stopped = new AtomicLong();
    Consumer<Runnable> endless =
        yieldPoint -> {
          try {
            while (!ended.isDone()) {
              yieldPoint.run();
            }
          } catch (CancellationException _) {
            stopped.incrementAndGet();
          }
        };
    QueryExecutor.Job paused = executor.start(WHAT_IF, endless);
    QueryExecutor.Job waiting = executor.start(WHAT_IF, endless);
    var hasSlot = new CompletableFuture<Boolean>();
    var mayGoOn = new CompletableFuture<Boolean>();
    QueryExecutor.Job running =
        executor.start(
            OTHER,
            yieldPoint -> {
              hasSlot.complete(true);
              mayGoOn.join();
              endless.accept(yieldPoint);
            });
    hasSlot.join();
    waiting.cancel();
    paused.cancel();
    await().until(() -> stopped.get() == 1);
    running.cancel();
    mayGoOn.complete(true);
    executor.start(NIGHTLY, _ -> ended.complete(true));
    ended.join();
    assertThat(stopped.get()).isEqualTo(2);
  }
}
