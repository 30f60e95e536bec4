package depot.planner;

import static org.assertj.core.api.Assertions.assertThat;

import depot.cut.ChangingDrops;
import depot.geometry.Points;
import depot.index.Segment;
import depot.plan.Plan;
import depot.plan.Question;
import depot.plan.Scope;
import depot.query.DropSource;
import depot.search.Deadline;
import depot.search.schedule.WorkClock;
import depot.spatial.NearestNeighbourIndex;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// A planner with next to no time, whose helpers have plenty. Every plan is verified.
class HelpedSearchTest {
  private static final Question QUESTION = Question.of(30, 0.01).withThreads(1);

  private static final HelpingPlanners.Times NO_TIME = new HelpingPlanners.Times(0, 0);

  private final ChangingDrops drops = new ChangingDrops(1_500);
  private final Helpers helpers = new Helpers();

  /// Each searches when it is asked, on a clock of its own.
  private final class Helpers implements DraftHandover, HelpingPlanners {
    final List<SearchDraft> last = new ArrayList<>();
    Optional<OwnSearch> own = Optional.empty();
    Runnable afterSearching = () -> {};
    @Nullable Plan earlier;
    boolean giveUp;
    DropSource searched = drops;

    /// Their last drafts come only when the test runs [#late].
    boolean areLate;

    final List<Runnable> late = new ArrayList<>();
    double seconds = 0.2;

    @Override
    public Optional<SearchDraft> inherited() {
      return Optional.empty();
    }

    @Override
    public void offer(SearchDraft draft) {}

    @Override
    public Optional<HelpingPlanners> helpers() {
      return Optional.of(this);
    }

    @Override
    public Optional<OwnSearch> ownSearch(Question question, long earlierId) {
      return own;
    }

    @Override
    public void ask(SearchTask task, Times times, DoubleSupplier known, Listener listener) {
      for (int seed = 2; seed < 5; seed++) {
        String name = "n" + seed;
        var drafts = new ArrayList<SearchDraft>();
        listener.asked(name);
        Ending ending =
            giveUp
                ? Ending.GIVEN_UP
                : new Planner(searched, PlanPublisher.ALONE, InstantSource.system(), seed)
                    .help(
                        task,
                        SearchFocus.values()[seed - 2],
                        Deadline.after(seconds, new WorkClock()),
                        earlier,
                        into(drafts),
                        _ -> {});
        if (!drafts.isEmpty()) {
          last.add(drafts.getLast());
          listener.found(name, areLate ? drafts.getFirst() : drafts.getLast());
          late.add(() -> listener.found(name, drafts.getLast()));
        }
        listener.ended(name, ending);
      }
      afterSearching.run();
    }

    double leastRadius() {
      return last.stream().mapToDouble(SearchDraft::radius).min().orElseThrow();
    }

    double greatestBound() {
      return last.stream().mapToDouble(it -> it.certificate().lowerBound()).max().orElseThrow();
    }
  }

  @Test
  void theBestSitesAreIssuedWithTheBestCertificate() {
    Plan plan = plan(QUESTION, null, helpers);

    assertThat(helpers.last).extracting(SearchDraft::radius).doesNotHaveDuplicates();
    assertThat(plan.radius()).isLessThan(1.00001 * helpers.leastRadius());
    assertThat(plan.lowerBound()).isEqualTo(helpers.greatestBound());
    assertThat(plan.factor()).isLessThan(plan(QUESTION, null, DraftHandover.NONE).factor());
  }

  @Test
  void aPlannerKeepsItsOwnResultsIfTheyAreBetter() {
    helpers.seconds = 0.02;

    Plan plan = plan(QUESTION.withSeconds(1), null, helpers);

    assertThat(plan.lowerBound()).isGreaterThan(helpers.greatestBound());
    assertThat(plan.radius()).isLessThan(helpers.leastRadius());
  }

  @Test
  void aHelpersCertificateDoesNotOutliveARemovalDuringTheSearch() {
    helpers.afterSearching =
        () -> {
          drops.partitions().forEach(partition -> drops.remove(partition, drop -> drop[1] > 0.4));
          drops.purge();
          helpers.afterSearching = () -> {};
          helpers.giveUp = true;
        };

    assertThat(plan(QUESTION, null, helpers).lowerBound())
        .isLessThan(0.8 * helpers.greatestBound());
  }

  @Test
  void norOneAfterAllSearchesHaveEnded() {
    helpers.own = Optional.of(new HelpingPlanners.OwnSearch(drops.cut().coverage(), NO_TIME));
    helpers.afterSearching =
        () -> drops.partitions().forEach(it -> drops.remove(it, drop -> drop[1] > 0.4));

    assertThat(plan(QUESTION, null, helpers).lowerBound())
        .isLessThan(0.8 * helpers.greatestBound());
  }

  @Test
  void aCertificateThatComesDuringTheLastStepIsIssued() {
    Plan plan = planWithLateHelpers(() -> {});

    assertThat(plan.lowerBound()).isEqualTo(helpers.greatestBound());
  }

  @Test
  void butNotIfTheFinalCutHasLostDrops() {
    Plan plan =
        planWithLateHelpers(
            () -> drops.partitions().forEach(it -> drops.remove(it, drop -> drop[1] > 0.9)));

    assertThat(plan.lowerBound()).isLessThan(helpers.greatestBound());
  }

  private Plan planWithLateHelpers(Runnable beforeFinalCut) {
    helpers.areLate = true;
    var publisher =
        new PlanPublisher() {
          @Override
          public Optional<Instant> beginCut(InstantSource clock, Deadline timeout) {
            beforeFinalCut.run();
            helpers.late.forEach(Runnable::run);
            return Optional.of(clock.instant());
          }

          @Override
          public Optional<Plan> publish(Plan plan) {
            return ALONE.publish(plan);
          }
        };
    Deadline deadline = Deadline.after(QUESTION.seconds(), drops.clock);
    return drops.verified(
        Plans.issued(
            new Planner(drops, publisher, InstantSource.system(), 1)
                .answer(QUESTION, deadline, null, _ -> {}, helpers)));
  }

  @Test
  void noHelperIsAskedAfterASlowPin() {
    var slow = new GrowingDrops(drops.dropsOf(0), Segment.of(drops.dropsOf(0)), 0);
    slow.pinSeconds = 0.4;
    Deadline deadline = Deadline.after(1, slow.clock);

    var _ =
        new Planner(slow, PlanPublisher.ALONE, InstantSource.system(), 1)
            .answer(QUESTION.withSeconds(1), deadline, null, _ -> {}, helpers);

    assertThat(helpers.last).isEmpty();
  }

  @Test
  void helpersSeeOnlyTheQuestionsScope() {
    Question half = QUESTION.withScope(new Scope(List.of(0, 1), List.of(), List.of()));

    Plan plan = Plans.issued(answer(half, null, helpers));

    Points inScope = drops.dropsOf(0).concat(drops.dropsOf(1));
    assertThat(plan.lowerBound()).isEqualTo(helpers.greatestBound());
    assertThat(new NearestNeighbourIndex(inScope))
        .satisfies(index -> {
          Points rows = plan.certificate().rows();
          for (int row = 0; row < rows.size(); row++) {
            assertThat(index.distance(rows, row)).isZero();
          }
        });
  }

  @Test
  void helpersKeepToALimitOnMoves() {
    Plan published = plan(QUESTION.withSeconds(0), null, DraftHandover.NONE);
    helpers.earlier = published;

    Plan plan = plan(QUESTION.withMaxMoved(2), published, helpers);

    assertThat(plan.lowerBound()).isEqualTo(helpers.greatestBound());
    assertThat(plan.movement()).isNotNull().matches(movement -> movement.moved() <= 2);
  }

  @Test
  void aHelperThatKnowsAnotherEarlierPlanDoesNotSearch() {
    Plan published = plan(QUESTION.withSeconds(0), null, DraftHandover.NONE);
    helpers.earlier = published.published(published.id() + 1, published.issuedAt());

    var _ = plan(QUESTION, published, helpers);

    assertThat(helpers.last).isEmpty();
  }

  @Test
  void aHelperThatTakesOverBeginsNoSearchAndAbsorbsNewerDrops() {
    helpers.own = Optional.of(new HelpingPlanners.OwnSearch(drops.cut().coverage(), NO_TIME));
    drops.save(0, Points.of(ChangingDrops.PLANE, 0.1, 0.1));
    long before = drops.clock.getAsLong();

    Plan plan = plan(QUESTION.withSeconds(5), null, helpers);

    assertThat(plan.lowerBound()).isEqualTo(helpers.greatestBound());
    assertThat(plan.coverage().drops()).isEqualTo(6_001);
    assertThat(plan.steps()).extracting(Plan.Step::name).contains("take over");
    assertThat((drops.clock.getAsLong() - before) / 1e9).isLessThan(2.5);
  }

  @ParameterizedTest
  @CsvSource({"4, 1, 1", "4, 0.2, 2", "6, 1, 2"})
  void itPinsOnlyOnceIfTimeIsShortAndPinsAreSlow(double seconds, double pinSeconds, int pins) {
    var slow = new GrowingDrops(drops.dropsOf(0), Segment.of(drops.dropsOf(0)), 0);
    Deadline never = Deadline.after(1, () -> 0);
    helpers.own = Optional.of(new HelpingPlanners.OwnSearch(slow.pin(never), NO_TIME));
    helpers.searched = slow;
    slow.pinSeconds = pinSeconds;
    slow.saveDuringNextSearch(Points.of(ChangingDrops.PLANE, 0.1, 0.1));

    PlanOutcome outcome =
        new Planner(slow, PlanPublisher.ALONE, InstantSource.system(), 1)
            .answer(
                QUESTION.withSeconds(seconds),
                Deadline.after(seconds, slow.clock),
                null,
                _ -> {},
                helpers);

    assertThat(Plans.issued(outcome).coverage().versionOf(0)).isEqualTo(pins);
  }

  @Test
  void itSearchesAfterAllIfEveryHelperHasGivenUp() {
    helpers.own = Optional.of(new HelpingPlanners.OwnSearch(drops.cut().coverage(), NO_TIME));
    helpers.giveUp = true;

    assertThat(plan(QUESTION.withSeconds(0.3), null, helpers).factor()).isLessThan(1.25);
  }

  private Plan plan(Question question, @Nullable Plan earlier, DraftHandover handover) {
    return drops.verified(Plans.issued(answer(question, earlier, handover)));
  }

  private PlanOutcome answer(Question question, @Nullable Plan earlier, DraftHandover handover) {
    Deadline deadline = Deadline.after(question.seconds(), drops.clock);
    return planner(1).answer(question, deadline, earlier, _ -> {}, handover);
  }

  private Planner planner(long seed) {
    return new Planner(drops, PlanPublisher.ALONE, InstantSource.system(), seed);
  }

  private static DraftHandover into(List<SearchDraft> drafts) {
    return new DraftHandover() {
      @Override
      public Optional<SearchDraft> inherited() {
        return Optional.empty();
      }

      @Override
      public void offer(SearchDraft draft) {
        drafts.add(draft);
      }
    };
  }
}
