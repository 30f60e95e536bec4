package depot.cluster.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import depot.cluster.partition.Marks;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class VersionsAtStartTest {
  private static final Marks STORED = new Marks(List.of(new Marks.Mark(0, 3, 7)));

  private final AtomicInteger reads = new AtomicInteger();
  private volatile Optional<String> leader = Optional.of("first");

  @Test
  void theStoreIsAskedAgainOnlyUnderAnotherLeader() {
    var versions =
        new VersionsAtStart(() -> reads.incrementAndGet() == 1 ? Marks.NONE : STORED, () -> leader);
    assertThat(List.of(versions.get(), versions.get())).containsOnly(Marks.NONE);

    leader = Optional.of("second");

    assertThat(versions.get()).isEqualTo(STORED);
  }

  @Test
  void aStoreThatFailedOnePlanIsAskedByTheNext() {
    var versions =
        new VersionsAtStart(
            () -> {
              if (reads.incrementAndGet() == 1) {
                throw new IOException("it is not mounted yet");
              }
              return STORED;
            },
            () -> leader);

    assertThat(versions.get()).isEqualTo(Marks.NONE);
    assertThat(versions.get()).isEqualTo(STORED);
  }

  @Test
  void oneThatHangsDelaysOnlyOnePlanWhichGoesOnWithoutItsVersions() {
    var answers = new CountDownLatch(1);
    var versions =
        new VersionsAtStart(
            () -> {
              reads.incrementAndGet();
              answers.await();
              return STORED;
            },
            () -> leader);

    Marks first = versions.get();
    await().until(() -> reads.get() == 1);
    answers.countDown();

    assertThat(versions.get()).isEqualTo(Marks.NONE);
    assertThat(reads).hasValue(1);
    assertThat(first).isEqualTo(Marks.NONE);
  }
}
