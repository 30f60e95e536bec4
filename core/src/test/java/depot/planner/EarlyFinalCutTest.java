package depot.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.index.Segment;
import depot.plan.Certificate;
import depot.plan.Coverage;
import depot.plan.Plan;
import depot.plan.Question;
import depot.search.Deadline;
import depot.verify.Verifier;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/// The final cut, begun while the search runs. The catalog is so slow that it is due at once, and
/// the search's first report waits for it.
class EarlyFinalCutTest {
  private static final Points FIRST =
      Points.of(Space.EUCLIDEAN_2, new Random(1).doubles(4_000).toArray());
  private static final Points FAR = Points.of(Space.EUCLIDEAN_2, 9, 9);

  private final GrowingDrops drops = new GrowingDrops(FIRST, Segment.of(FIRST), 0);
  private final List<String> events = new CopyOnWriteArrayList<>();
  private final CompletableFuture<Boolean> searching = new CompletableFuture<>();
  private final CompletableFuture<Thread> earlyThread = new CompletableFuture<>();
  private final List<Certificate> expected = new CopyOnWriteArrayList<>();

  /// The first call of this name fails.
  private String failing = "";

  @Test
  void itHasTheDropsFromBeforeItBeganAndIsPinnedOnce() {
    drops.saveDuringNextSearch(FAR);
    Plan plan = ask(() -> drops.save(FAR));
    assertThat(events).containsExactly("begin", "reserve", "search goes on", "publish", "release");
    assertThat(plan.coverage().versionOf(0)).isEqualTo(2);
    assertThat(plan.issuedAt()).isEqualTo(Instant.ofEpochSecond(1));
  }

  @Test
  void thePublisherIsToldOfTheCertificateAhead() {
    Plan plan = ask(() -> {});
    assertThat(expected).singleElement().isSameAs(plan.certificate());
  }

  @Test
  void aSearchThatOverrunsGetsANewCut() {
    Plan plan =
        ask(() -> {
          drops.save(FAR);
          drops.clock.advance(1_500_000_000L);
        });
    assertThat(events)
        .startsWith("begin", "reserve", "search goes on", "begin", "reserve", "publish");
    assertThat(plan.coverage().versionOf(0)).isEqualTo(2);
    assertThat(plan.issuedAt()).isEqualTo(Instant.ofEpochSecond(2));
  }

  @Test
  void aClockThatIsSlowToReadIsReadAgainAfterTheSearch() {
    failing = "begin";
    assertThat(ask(() -> drops.save(FAR)).coverage().versionOf(0)).isEqualTo(2);
    assertThat(events).startsWith("begin", "search goes on", "begin", "reserve", "publish");
  }

  @Test
  void aCutThatGetsNoPlaceIsPinnedAgain() {
    failing = "reserve";
    assertThat(ask(() -> drops.save(FAR)).coverage().versionOf(0)).isEqualTo(2);
    assertThat(events).containsOnlyOnce("search goes on", "publish");
  }

  @Test
  void aSearchThatFailsGivesUpTheReservation() {
    assertThatThrownBy(() ->
            ask(() -> {
              throw new IllegalStateException("a bug");
            }))
        .hasMessage("a bug");
    assertThat(events).containsExactly("begin", "reserve", "search goes on", "release");
  }

  private Plan ask(Runnable afterEarlyCut) {
    var reported = new AtomicBoolean();
    Plan plan =
        Plans.issued(
            new Planner(drops, new SlowCatalog(), InstantSource.system(), 1)
                .answer(
                    Question.of(5, 0.1).withThreads(1),
                    Deadline.after(0.1, drops.clock),
                    null,
                    _ -> {
                      if (!reported.getAndSet(true)) {
                        awaitEarlyCut();
                        events.add("search goes on");
                        afterEarlyCut.run();
                      }
                    }));
    var verifier = new Verifier(plan);
    drops.batches().stream()
        .limit(plan.coverage().versionOf(0))
        .forEach(batch -> verifier.accept(0, batch));
    assertThat(verifier.finish(Set.of(0), 1).faults()).isEmpty();
    return plan;
  }

  private void awaitEarlyCut() {
    searching.complete(true);
    try {
      earlyThread.orTimeout(30, TimeUnit.SECONDS).join().join();
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
  }

  private final class SlowCatalog implements PlanPublisher {
    private int cuts;

    private boolean succeeds(String call) {
      boolean fails = call.equals(failing) && !events.contains(call);
      events.add(call);
      return !fails;
    }

    @Override
    public LastStepTimes lastStepTimes() {
      var times = new LastStepTimes();
      times.noteCommit(0.4);
      return times;
    }

    @Override
    public Optional<Instant> beginCut(InstantSource localClock, Deadline timeout) {
      searching.join();
      earlyThread.complete(Thread.currentThread());
      return Optional.of(Instant.ofEpochSecond(++cuts)).filter(_ -> succeeds("begin"));
    }

    @Override
    public Optional<Coverage> reserve(Coverage pinned, Deadline timeout) {
      return Optional.of(pinned).filter(_ -> succeeds("reserve"));
    }

    @Override
    public void expectCertificate(Question question, Certificate certificate) {
      expected.add(certificate);
    }

    @Override
    public Optional<Plan> publish(Plan plan) {
      return PlanPublisher.ALONE.publish(plan).filter(_ -> succeeds("publish"));
    }

    @Override
    public void release() {
      events.add("release");
    }
  }
}
