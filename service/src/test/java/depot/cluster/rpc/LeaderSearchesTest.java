package depot.cluster.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import depot.search.Deadline;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class LeaderSearchesTest {
  private final AtomicLong nanos = new AtomicLong();
  private int starvation = 1;
  private Crowd crowd = Crowd.NONE;
  private final LeaderSearches searches =
      new LeaderSearches(this::backoff, () -> starvation > 1, () -> crowd, () -> {}, nanos::get);

  @Test
  void pausesGrowWithTheOutageAndWithStarvationUpToALimit() {
    Backoff backoff = backoff();
    assertThat(backoff.pause()).hasMillis(100);
    pass(2_000);
    assertThat(backoff.pause()).hasMillis(500);
    pass(60_000);
    assertThat(backoff.pause()).hasMillis(1_500);
    starvation = 8;
    assertThat(backoff.pause()).hasSeconds(4);
    Backoff starved = backoff();
    assertThat(starved.pause()).hasMillis(100);
    pass(700);
    assertThat(starved.pause()).hasMillis(700);
  }

  @Test
  void aCrowdTogetherLooksForTheCatalogsLeaderAtAFixedRate() throws InterruptedException {
    crowd = new Crowd(3_000, Set.of(), false);
    int rounds = 0;
    for (int tenth = 0; tenth < 10_000; tenth++) {
      if (hasTurn(GroupId.CATALOG.number())) {
        searches.noteFailure(GroupId.CATALOG);
        rounds++;
      }
      pass(100);
    }

    assertThat(rounds).as("in 1,000 s").isBetween(120, 400);
  }

  @Test
  void theRequestsForALeaderlessGroupTakeTurnsAndDelayNoOtherGroup() throws InterruptedException {
    searches.noteFailure(GroupId.of(0));
    assertThat(hasTurn(0)).isFalse();
    assertThat(hasTurn(1)).isTrue();

    pass(100);
    assertThat(hasTurn(0)).isTrue();
    assertThat(hasTurn(0)).isFalse();
  }

  @Test
  void anAnswerReleasesThoseWhoWait() throws Exception {
    searches.noteFailure(GroupId.of(0));
    var waiting =
        new FutureTask<>(
            () -> searches.awaitTurn(GroupId.of(0), false, Timeouts.after(Duration.ofHours(1))));
    Thread thread = Thread.startVirtualThread(waiting);
    await().until(() -> thread.getState() == Thread.State.TIMED_WAITING);

    searches.noteAnswer(GroupId.of(0));

    assertThat(waiting.get()).isTrue();
  }

  @Test
  void whileNoLeaderAnswersAllPartitionsShareATurnAndTheCatalogHasItsOwn()
      throws InterruptedException {
    for (int second = 0; second < 5; second++) {
      for (int group = GroupId.CATALOG.number(); group < 2; group++) {
        searches.noteFailure(GroupId.of(group));
      }
      pass(1_000);
    }
    assertThat(hasTurn(0)).isTrue();
    assertThat(hasTurn(1)).isFalse();
    assertThat(hasTurn(GroupId.CATALOG.number())).isTrue();

    searches.noteAnswer(GroupId.CATALOG);
    assertThat(hasTurn(1)).isTrue();
  }

  @Test
  void soDoThePartitionsOfAStarvedNodeThatMissesSeveralUntilOneIsBack()
      throws InterruptedException {
    starvation = 8;
    for (int second = 0; second < 5; second++) {
      for (int partition = 0; partition < 5; partition++) {
        searches.noteFailure(GroupId.of(partition));
      }
      searches.noteAnswer(GroupId.CATALOG);
      pass(1_000);
    }
    assertThat(hasTurn(0)).isTrue();
    assertThat(hasTurn(1)).isFalse();

    searches.noteAnswer(GroupId.of(0));
    assertThat(hasTurn(1)).isTrue();
    assertThat(hasTurn(2)).isFalse();
    starvation = 1;
    assertThat(hasTurn(2)).isTrue();
  }

  @Test
  void anOutageThatNobodySawEndDoesNotSlowTheNextFailover() throws InterruptedException {
    searches.noteFailure(GroupId.of(0));
    pass(60_000);

    searches.noteFailure(GroupId.of(0));
    pass(100);
    assertThat(hasTurn(0)).isTrue();
    pass(100);
    assertThat(hasTurn(0)).isTrue();
  }

  /// Its deadline passes after the first look.
  private boolean hasTurn(int group) throws InterruptedException {
    var looks = new AtomicInteger();
    return searches.awaitTurn(
        GroupId.of(group),
        false,
        Deadline.after(1, nanos::get).orWhen(() -> looks.getAndIncrement() > 0));
  }

  private Backoff backoff() {
    return new Backoff(usual -> usual.multipliedBy(starvation), nanos::get);
  }

  private void pass(long millis) {
    nanos.addAndGet(Duration.ofMillis(millis).toNanos());
  }
}
