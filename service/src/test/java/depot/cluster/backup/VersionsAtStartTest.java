package depot.cluster.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import depot.KnownBug;
import depot.cluster.archive.OutsideVersions.UnreadException;
import depot.cluster.partition.Marks;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class VersionsAtStartTest {
  private static final Marks STORED = new Marks(List.of(new Marks.Mark(0, 3, 7)));
  private static final Callable<Marks> UNMOUNTED =
      () -> {
        throw new IOException("it is not mounted yet");
      };

  private final AtomicInteger reads = new AtomicInteger();
  private volatile Callable<Marks> store = () -> Marks.NONE;
  private volatile Optional<String> leader = Optional.of("first");
  private volatile boolean member;
  private volatile boolean anotherVouches;
  private final VersionsAtStart versions = waitingUpTo(Duration.ofMinutes(5));

  private VersionsAtStart waitingUpTo(Duration timeout) {
    return new VersionsAtStart(
        () -> {
          reads.incrementAndGet();
          return store.call();
        },
        new VersionsAtStart.Catalog() {
          @Override
          public Optional<String> leader() {
            return leader;
          }

          @Override
          public boolean includesThisNode() {
            return member;
          }

          @Override
          public boolean anyMemberVouches() {
            return anotherVouches;
          }
        },
        timeout);
  }

  @Test
  void theStoreIsAskedAgainOnlyUnderAnotherLeader() throws Exception {
    assertThat(versions.get()).isEqualTo(Marks.NONE);
    store = () -> STORED;
    assertThat(versions.get()).isEqualTo(Marks.NONE);

    leader = Optional.of("second");

    assertThat(versions.get()).isEqualTo(STORED);
  }

  @Test
  void aLeaderThatIsUnknownMayBeAnother() throws Exception {
    assertThat(versions.get()).isEqualTo(Marks.NONE);
    store = () -> STORED;

    leader = Optional.empty();

    assertThat(versions.get()).isEqualTo(STORED);
  }

  @Test
  void plansWaitForAStoreThatFails() throws Exception {
    member = true;
    store = UNMOUNTED;
    versions.prepareToVouch();
    assertThatThrownBy(versions::get)
        .isInstanceOf(UnreadException.class)
        .hasMessageContaining("it is not mounted yet");

    store = () -> STORED;

    assertThat(versions.get()).isEqualTo(STORED);
    assertThat(versions.vouches()).isFalse();
  }

  @Test
  void plansWaitForOneThatHangsAndItsLateAnswerCounts() throws Exception {
    VersionsAtStart impatient = waitingUpTo(Duration.ofMillis(10));
    var answers = new CountDownLatch(1);
    member = true;
    store =
        () -> {
          answers.await();
          return Marks.NONE;
        };
    for (int plan = 0; plan < 3; plan++) {
      assertThatThrownBy(impatient::get).isInstanceOf(UnreadException.class);
    }

    answers.countDown();

    await().until(impatient::vouches);
    assertThat(reads).hasValue(1);
    assertThat(impatient.get()).isEqualTo(Marks.NONE);
  }

  @Test
  void aMemberThatHasKeptRunningStandsInForTheStore() throws Exception {
    member = true;
    versions.prepareToVouch();
    store = UNMOUNTED;
    leader = Optional.of("second");

    assertThat(versions.get()).isEqualTo(Marks.NONE);
  }

  /// While it was paused, the others saved a batch and backed it up, and their disks were put back.
  @Test
  void aMemberThatWasPausedDoesNotVouchForWhatItMissed() {
    member = true;
    versions.prepareToVouch();

    leader = Optional.of("on an old disk");
    store = UNMOUNTED;

    KnownBug.expectFailure(
        "VB1d",
        "Expecting code to raise a throwable",
        () -> assertThatThrownBy(versions::get).isInstanceOf(UnreadException.class));
  }

  /// To disks from before the first backup, an empty mount point is a store with no versions.
  @Test
  void aStoreThatIsMountedOverAnEmptyFolderIsRead() throws Exception {
    assertThat(versions.get()).isEqualTo(Marks.NONE);

    store = () -> STORED;

    KnownBug.expectFailure(
        "VB1e", "but was: []", () -> assertThat(versions.get().list()).isEqualTo(STORED.list()));
  }

  /// So a rolling restart needs no store.
  @Test
  void aMemberThatRestartsInheritsThat() {
    member = true;
    store = UNMOUNTED;
    anotherVouches = true;

    versions.prepareToVouch();

    assertThat(versions.vouches()).isTrue();
  }

  /// All of the catalog's disks may have been put back beside it.
  @Test
  void aPlannerThatHasKeptRunningDoesNot() throws Exception {
    assertThat(versions.get()).isEqualTo(Marks.NONE);
    store = UNMOUNTED;
    leader = Optional.of("second");
    member = true;

    assertThatThrownBy(versions::get).isInstanceOf(UnreadException.class);
  }

  @Test
  void norDoesAMemberThatKnewOfNoStore() {
    member = true;
    leader = Optional.of(VersionsAtStart.NO_STORE);

    versions.prepareToVouch();

    assertThat(versions.vouches()).isFalse();
  }
}
