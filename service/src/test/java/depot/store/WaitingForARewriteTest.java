package depot.store;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import depot.KnownBug;
import depot.geometry.Points;
import depot.geometry.Space;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// A query that waits for the merge of a removal must not seem to hang while that goes on.
class WaitingForARewriteTest {
  private static final Space SPACE = Space.EUCLIDEAN_2;

  @TempDir Path root;

  /// A known issue: a question whose time ends before the merge is refused.
  @Test
  void aVersionCanBeReadJustAfterALargeRetraction() throws Exception {
    try (var fixture = new StoreFixture(SPACE, StoreFixture.TINY)) {
      Points drops = RemovalsInStoreTest.largeBatch();
      var batch = new BatchPart(StoreFixture.key("a", drops), 0, 1);
      var _ = fixture.store.save(batch, drops);
      var _ = fixture.store.removals().retract(batch, Optional.empty(), drops, false);

      KnownBug.expectFailure(
          "K53",
          "to contain a value but it was empty",
          () -> assertThat(fixture.read(2)).isPresent());
      fixture.store.applyRemovals(2, () -> Long.MAX_VALUE);
      assertThat(fixture.read(2)).isPresent();
    }
  }

  /// The merge reads the store's clock as it works, and the test holds it up there.
  @Test
  void aReaderIsWokenAndCanBeCancelledBeforeTheMergeEnds() throws Exception {
    var seconds = new AtomicLong();
    var duringMerge = new AtomicReference<Runnable>(() -> {});
    Thread merger = Thread.currentThread();
    try (var store =
        new PartitionStore(
            0,
            SPACE,
            Files.createDirectory(root.resolve("empty")),
            root.resolve("scratch"),
            StoreFixture.TINY,
            () -> {
              if (Thread.currentThread().equals(merger)) {
                requireNonNull(duringMerge.get()).run();
              }
              return Instant.ofEpochSecond(seconds.incrementAndGet());
            })) {
      Points drops = RemovalsInStoreTest.largeBatch();
      var _ = store.save(new BatchPart(StoreFixture.key("a", drops), 0, 1), drops);
      var _ =
          store
              .removals()
              .retract(
                  new BatchPart(StoreFixture.key("a", drops), 0, 1),
                  Optional.empty(),
                  drops,
                  false);
      var query =
          new FutureTask<>(() -> {
            store.applyRemovals(
                2,
                () -> Long.MAX_VALUE,
                () -> {
                  throw new CancellationException();
                });
            return true;
          });
      var reader = new Thread(query);
      var endedDuringMerge = new AtomicReference<>(false);
      duringMerge.set(() -> {
        if (Thread.holdsLock(store)) {
          return;
        }
        if (reader.getState() == Thread.State.NEW) {
          reader.start();
          while (reader.isAlive() && reader.getState() != Thread.State.WAITING) {
            Thread.onSpinWait();
          }
        } else {
          duringMerge.set(() -> {});
          assertThat(query)
              .failsWithin(Duration.ofSeconds(30))
              .withThrowableOfType(ExecutionException.class)
              .withCauseInstanceOf(CancellationException.class);
          endedDuringMerge.set(true);
        }
      });

      assertThat(store.compact(() -> Long.MAX_VALUE, () -> {})).isTrue();

      assertThat(endedDuringMerge.get()).isTrue();
    }
  }
}
