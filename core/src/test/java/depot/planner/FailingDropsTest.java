package depot.planner;

import static depot.planner.PlannerTest.assertExact;
import static depot.planner.Plans.issued;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import depot.cut.Cut;
import depot.cut.NetCache;
import depot.geometry.Points;
import depot.geometry.Polygon;
import depot.geometry.Shapes;
import depot.geometry.Space;
import depot.index.Segment;
import depot.plan.Coverage;
import depot.plan.Plan;
import depot.plan.Question;
import depot.plan.Scope;
import depot.plan.Siting;
import depot.query.AuditQuery;
import depot.query.CoveredResult;
import depot.query.DropSource;
import depot.query.NetQuery;
import depot.query.PartitionQuery;
import depot.query.PartitionSnapshot;
import depot.search.Deadline;
import depot.search.schedule.WorkClock;
import depot.verify.Verifier;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/// The planner against drops that grow, vanish and lie, on a clock that moves only while it waits.
class FailingDropsTest {
  private static final Space SPACE = Space.EUCLIDEAN_2;

  /// Any seconds at all make the planner pin a final cut, though these leave no time to search.
  private static final double AN_INSTANT = 1e-9;

  private final List<Points> batches = new ArrayList<>(List.of(cloud(0), cloud(100), cloud(200)));
  private final SortedSet<Integer> unpinned = new TreeSet<>();
  private final SortedSet<Integer> silent = new TreeSet<>();
  private IntConsumer beforePin = _ -> {};
  private Consumer<PartitionQuery<?>> beforeSurvey = _ -> {};
  private PlanPublisher publisher = PlanPublisher.ALONE;
  private final NetCache memory = new NetCache();
  private long summaryBytes;
  private Set<Integer> longAbsent = Set.of();
  private Set<Integer> onlySlow = Set.of();
  private Set<Integer> lastWanted = Set.of();
  private boolean doubled;
  private double seconds = AN_INSTANT;
  private int pins;
  private double laterPinSeconds;
  private long nanos;

  @ParameterizedTest
  @ValueSource(doubles = {0, AN_INSTANT})
  void aMissingPartitionIsRefusedByNameAfterTenSeconds(double asked) {
    seconds = asked;
    unpinned.add(1);
    assertThat(ask(false, null))
        .isInstanceOfSatisfying(
            PlanOutcome.Unavailable.class,
            refusal -> assertThat(refusal.missing()).containsExactly(1));
    assertThat(nanos / 1e9).isBetween(9.69, 9.8);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, AN_INSTANT})
  void aPartitionThatPinsButNeverAnswersIsMissingToo(double asked) {
    seconds = asked;
    silent.add(2);
    assertThat(ask(false, null))
        .isInstanceOfSatisfying(
            PlanOutcome.Unavailable.class,
            refusal -> assertThat(refusal.missing()).containsExactly(2));
    assertThat(issued(ask(true, null)).missing()).containsExactly(2);
  }

  /// The partitions are at work on a query until the question's time ends it.
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPartitionThatIsOnlySlowIsNeitherNamedNorLeftOut(boolean allowPartial) {
    silent.add(2);
    beforeSurvey = _ -> nanos += 10_000_000_000L;
    assertThat(ask(allowPartial, null))
        .isInstanceOfSatisfying(
            PlanOutcome.Unavailable.class,
            refusal -> {
              assertThat(refusal.missing()).isEmpty();
              assertThat(refusal.reason()).contains("time ended before partitions [2]");
            });
  }

  /// A cluster cancels an overdue question, and the pin of its next attempt then reaches nobody.
  @Test
  void aPinThatIsCancelledSaysNothingOfASlowPartition() {
    silent.add(2);
    beforeSurvey = _ -> nanos += 10_000_000_000L;
    beforePin = pin -> unpinned.addAll(pin == 1 ? List.of() : List.of(0, 1, 2));
    PlanOutcome outcome =
        new Planner(new Scripted(), publisher, memory, 1 << 30, () -> Instant.EPOCH, 1)
            .answer(
                Question.of(9, 0),
                Deadline.after(0, () -> nanos).orWhen(() -> pins > 1),
                null,
                _ -> {});
    assertThat(outcome)
        .isInstanceOfSatisfying(
            PlanOutcome.Unavailable.class, refusal -> assertThat(refusal.missing()).isEmpty());
  }

  /// The question has waited for a planner, and has only a second left for its first pin.
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPinWithNoTimeLeftNamesOnlyPartitionsThatAreKnownToBeAway(boolean allowPartial) {
    unpinned.addAll(List.of(1, 2));
    longAbsent = Set.of(2);
    PlanOutcome outcome =
        new Planner(new Scripted(), publisher, memory, 1 << 30, () -> Instant.EPOCH, 1)
            .answer(
                Question.of(9, 0).withAllowPartial(allowPartial),
                Deadline.after(0, () -> nanos).begunAgo(9.5),
                null,
                _ -> {});
    assertThat(outcome)
        .isInstanceOfSatisfying(
            PlanOutcome.Unavailable.class,
            refusal -> assertThat(refusal.missing()).containsExactly(2));
  }

  /// The question has waited for a planner, and has three seconds left for its first pin.
  @Test
  void aPartialPlanIsRefusedRatherThanLeaveAPartitionOutEarly() {
    unpinned.add(1);
    PlanOutcome outcome =
        new Planner(new Scripted(), publisher, memory, 1 << 30, () -> Instant.EPOCH, 1)
            .answer(
                Question.of(9, 0).withAllowPartial(true),
                Deadline.after(0, () -> nanos).begunAgo(6.7),
                null,
                _ -> {});
    assertThat(outcome)
        .isInstanceOfSatisfying(
            PlanOutcome.Unavailable.class,
            refusal -> {
              assertThat(refusal.missing()).containsExactly(1);
              assertThat(refusal.reason()).contains("five seconds");
            });
  }

  @Test
  void faultsInARowDoNotAddTheirWaitsUp() {
    beforePin = pin -> nanos += pin == 1 ? 9_000_000_000L : 0;
    publisher =
        new PlanPublisher() {
          @Override
          public Optional<Instant> beginCut(InstantSource localClock, Deadline timeout) {
            nanos += timeout.timeLeft().toNanos() + 1_000;
            return Optional.empty();
          }

          @Override
          public Optional<Plan> publish(Plan plan) {
            throw new AssertionError("no cut has begun");
          }
        };
    assertThat(ask(false, null)).isInstanceOf(PlanOutcome.Unavailable.class);
    assertThat(nanos / 1e9).isBetween(9.69, 10.8);
  }

  @Test
  void aPartitionLostJustBeforeTheLimitIsRefusedSoonAfterIt() {
    seconds = 0;
    beforePin = pin -> nanos += pin == 1 ? 9_500_000_000L : 0;
    silent.add(2);
    assertThat(ask(false, null)).isInstanceOf(PlanOutcome.Unavailable.class);
    assertThat(nanos / 1e9).isBetween(9.69, 11.7);
  }

  @Test
  void aPartitionLostBeforeTheFinalCutTakesItsRowsAndSitesWithIt() {
    beforePin =
        pin -> {
          if (pin == 2) {
            unpinned.add(0);
          }
        };
    assertOwesNothingToPartitionZero(issued(ask(true, null)));
  }

  /// The search proves a bound, and then meets the silent partition. The next attempt's trial audit
  /// leaves no time to search again.
  @Test
  void aBoundFromAnInterruptedSearchDoesNotOutliveItsPartition() {
    var clock = new WorkClock();
    Deadline deadline = Deadline.after(1, clock);
    var bounds = new TreeSet<Double>();
    beforePin = _ -> unpinned.addAll(silent);
    beforeSurvey =
        query -> {
          if (pins == 2 && query instanceof AuditQuery) {
            clock.advance(deadline.timeLeft().toNanos());
          }
        };
    var drops = new Scripted();
    var planner = new Planner(drops, publisher, memory, 1 << 30, () -> Instant.EPOCH, 1);
    var whole = new Cut(drops, drops.pin(deadline), deadline, 1);
    pins = 0;

    PlanOutcome outcome =
        planner.answer(
            Question.of(9, 1).withAllowPartial(true).withThreads(1),
            deadline,
            null,
            progress -> {
              if (bounds.add(progress.lowerBound()) && bounds.size() == 2) {
                silent.add(0);
                // As the search's next audit would.
                var _ = whole.tally(batches.getFirst());
              }
            });

    Plan plan = issued(outcome);
    assertThat(pins).as("the first, that of the second attempt, and the final").isEqualTo(3);
    assertThat(plan.missing()).containsExactly(0);
    assertExact(plan, batches.get(1).concat(batches.get(2)));
  }

  @Test
  void aBriefAbsenceDoesNotMakeAPlanPartial() {
    beforePin =
        pin -> {
          unpinned.clear();
          if (pin == 2) {
            unpinned.add(0);
          }
        };
    assertThat(issued(ask(true, null)).complete()).isTrue();
  }

  @Test
  void aFarDropSavedDuringTheSearchIsCoveredWithinTheFactor() {
    beforePin =
        pin -> {
          if (pin == 2) {
            batches.add(Points.of(SPACE, 1e6, 1e6));
          }
        };
    assertExact(issued(ask(false, null)), all());
    assertThat(batches).hasSize(4);
  }

  @Test
  void aPlanThatIsOvertakenOrSlowPinsAgain() {
    beforePin =
        pin -> {
          batches.add(Points.of(SPACE, pin, 0));
          nanos += pin == 2 ? 6_000_000_000L : 0;
        };
    publisher = plan -> pins < 5 ? Optional.empty() : Optional.of(plan);
    Plan plan = issued(ask(false, null));
    assertExact(plan, all());
    assertThat(plan.issuedAt()).isEqualTo(Instant.ofEpochSecond(6));
  }

  /// An audit that the partitions have not seen before takes six seconds, and a batch arrives
  /// before every pin. They remember the surveys that recur, as the nodes of a cluster do.
  @ParameterizedTest
  @ValueSource(ints = {0, 9})
  void aPlanWhoseAuditIsSlowIsPublishedWhileBatchesArrive(int k) {
    var remembered = new HashSet<ByteBuffer>();
    beforePin = _ -> batches.add(batches.getFirst());
    beforeSurvey =
        query -> {
          boolean known = query.mayRepeat() && !remembered.add(ByteBuffer.wrap(query.encode()));
          nanos += query instanceof AuditQuery && !known ? 6_000_000_000L : 0;
        };
    double radius = k == 0 ? 12 : 0;
    Plan plan =
        issued(
            ask(
                (radius > 0 ? Question.fewestSites(radius) : Question.sites(k))
                    .withSeconds(seconds)
                    .withEpsilon(1)
                    .withSiting(Siting.AT_DROPS)
                    .withThreads(2),
                null));

    var verifier = new Verifier(plan);
    IntStream.range(0, batches.size()).forEach(b -> verifier.accept(b % 3, batches.get(b)));
    assertThat(verifier.finish(Set.of(0, 1, 2), 1).faults()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, AN_INSTANT})
  void thePublishersTimeIsTakenBeforeTheFinalCutIsPinned(double asked) {
    seconds = asked;
    publisher =
        new PlanPublisher() {
          @Override
          public Optional<Plan> publish(Plan plan) {
            return ALONE.publish(plan);
          }

          @Override
          public Optional<Instant> beginCut(InstantSource localClock, Deadline timeout) {
            batches.add(Points.of(SPACE, 1e6, pins));
            return Optional.of(Instant.ofEpochSecond(batches.size()));
          }
        };
    Plan plan = issued(ask(false, null));
    assertExact(plan, all());
    assertThat(plan.issuedAt()).isEqualTo(Instant.ofEpochSecond(4));
  }

  @Test
  void aPlanIsAuditedOnTheCutThatItsReservationReturns() {
    seconds = AN_INSTANT;
    publisher =
        new PlanPublisher() {
          @Override
          public Optional<Coverage> reserve(Coverage pinned, Deadline timeout) {
            batches.add(Points.of(SPACE, 1e6, 1e6));
            return Optional.of(pinned.raisedTo(new Scripted().pin(timeout)));
          }

          @Override
          public Optional<Plan> publish(Plan plan) {
            return ALONE.publish(plan);
          }
        };
    assertExact(issued(ask(false, null)), all());
    assertThat(batches).hasSize(4);
  }

  @Test
  void aSlowFinalPinIsAwaitedWhileItsCutCouldBePublished() {
    laterPinSeconds = 3;
    assertExact(issued(ask(false, null)), all());
    assertThat(pins).isEqualTo(2);
  }

  @Test
  void aSearchedPlanThatIsOvertakenPinsOnlyOnceMore() {
    beforePin = pin -> batches.add(Points.of(SPACE, 1e6 * pin, 0));
    publisher = plan -> pins < 3 ? Optional.empty() : Optional.of(plan);
    assertExact(issued(ask(false, null)), all());
    assertThat(pins).isEqualTo(3);
  }

  @Test
  void aFirstPlanPinsOnce() {
    seconds = 0;
    assertExact(issued(ask(false, null)), all());
    assertThat(pins).isOne();
  }

  @Test
  void aFirstPlanThatIsOvertakenPinsAgain() {
    seconds = 0;
    beforePin = pin -> batches.add(Points.of(SPACE, 1e6 * pin, 0));
    publisher = plan -> pins < 2 ? Optional.empty() : Optional.of(plan);
    assertExact(issued(ask(false, null)), all());
    assertThat(batches).hasSize(5);
  }

  @Test
  void aFirstPlanThatIsRefusedAfterALongWaitCoversWhatCameMeanwhile() {
    seconds = 0;
    publisher =
        plan -> {
          if (pins > 1) {
            return PlanPublisher.ALONE.publish(plan);
          }
          nanos += 6_000_000_000L;
          batches.add(Points.of(SPACE, 1e6, 1e6));
          return Optional.empty();
        };
    Plan plan = issued(ask(false, null));
    assertExact(plan, all());
    assertThat(plan.issuedAt()).isEqualTo(Instant.ofEpochSecond(6));
  }

  @Test
  void aPartitionThatNeverAnswersIsRefusedAfterTenSecondsToo() {
    seconds = 0;
    silent.add(2);
    assertThat(ask(false, null)).isInstanceOf(PlanOutcome.Unavailable.class);
    assertThat(nanos / 1e9).isBetween(9.69, 9.8);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, AN_INSTANT})
  void aPartialPlanHardlyWaitsForAPartitionThatIsLongGoneButWaitsForAnother(double asked) {
    seconds = asked;
    longAbsent = Set.of(1);
    assertThat(issued(ask(true, null)).complete()).isTrue();
    unpinned.add(1);
    assertThat(issued(ask(true, null)).missing()).containsExactly(1);
    assertThat(nanos / 1e9).isLessThan(1);
    unpinned.add(2);
    assertThat(issued(ask(true, null)).missing()).containsExactly(1, 2);
    assertThat(nanos / 1e9).isGreaterThan(5);
  }

  /// Partition 2 misses the short pin, as on a busy node. Its second must not wait for partition 1.
  @Test
  void aPartitionThatIsLongGoneIsNotPinnedAgainWithOneThatIsSlow() {
    seconds = 0;
    longAbsent = Set.of(1);
    beforePin =
        pin -> {
          unpinned.clear();
          unpinned.addAll(pin == 1 ? List.of(1, 2) : List.of(1));
        };
    assertThat(issued(ask(true, null)).missing()).containsExactly(1);
    assertThat(lastWanted).containsExactly(2);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, AN_INSTANT})
  void aSummaryCountedTwiceNeverBecomesAPlan(double asked) {
    seconds = asked;
    doubled = true;
    assertThatThrownBy(() -> ask(false, null)).hasMessageContaining("covered twice");
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, AN_INSTANT})
  void aWarmPlanLeavesItsSitesWhereTheyWere(double asked) {
    seconds = asked;
    Plan first = issued(ask(false, null));
    batches.add(batches.getFirst());
    Plan second = issued(ask(false, first));
    assertExact(second, all());
    assertThat(requireNonNull(second.movement()).farthestDistance()).isZero();
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, AN_INSTANT})
  void aLaterPlanFetchesOnlyTheNewCellsAndNoneFromAMissingPartition(double asked) {
    seconds = asked;
    ask(false, null);
    long cold = summaryBytes;
    batches.add(Points.of(SPACE, -500, 3));
    Plan later = issued(ask(false, null));
    assertThat(summaryBytes - cold).isPositive().isLessThan(cold / 10);
    assertExact(later, all());
    unpinned.add(0);
    assertExact(issued(ask(true, null)), batches.get(1).concat(batches.get(2)));
  }

  @ParameterizedTest
  @CsvSource({"true, 0", "false, 0", "true, 3", "false, 3"})
  void lostBatchesLeaveNoTraceInALaterPlanThoughTheirVersionsAreMadeAgain(boolean warm, int more) {
    Plan before = issued(ask(false, null));
    batches.set(0, cloud(150));
    batches.addAll(Collections.nCopies(more, Points.of(SPACE, 150, 150)));
    Plan after = issued(ask(false, warm ? before : null));
    assertExact(after, all());
    assertThat(Shapes.radius(after.sites(), all())).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 9})
  void batchesThatAreLostDuringAPlanLeaveNoTraceInIt(int k) {
    beforePin = pin -> batches.set(0, cloud(pin == 1 ? 0 : 150));
    Plan plan =
        issued(
            ask(
                (k == 0 ? Question.fewestSites(12) : Question.sites(k))
                    .withSeconds(seconds)
                    .withSiting(Siting.AT_DROPS)
                    .withThreads(2),
                null));
    var verifier = new Verifier(plan);
    List.of(0, 1, 2).forEach(batch -> verifier.accept(batch, batches.get(batch)));
    assertThat(verifier.finish(Set.of(0, 1, 2), 1).faults()).isEmpty();
  }

  @Test
  void aFirstPlanThatLosesAPartitionWhileItWaitsTakesNoRowsOrSitesFromIt() {
    seconds = 0;
    publisher =
        plan -> {
          boolean first = unpinned.add(0);
          // Too little time is left after this wait to find that out.
          longAbsent = Set.of(0);
          nanos += first ? 6_000_000_000L : 0;
          return first ? Optional.empty() : PlanPublisher.ALONE.publish(plan);
        };
    assertOwesNothingToPartitionZero(issued(ask(true, null)));
  }

  @Test
  void anAreaWhoseDropsAreAllMissingIsNotCalledEmpty() {
    var aroundPartitionOne = Points.of(SPACE, 90, 90, 160, 90, 160, 160, 90, 160, 90, 90);
    var scope = new Scope(List.of(), List.of(new Polygon(List.of(aroundPartitionOne))), List.of());
    var question =
        Question.of(9, seconds)
            .withSiting(Siting.AT_DROPS)
            .withAllowPartial(true)
            .withThreads(2)
            .withScope(scope);
    unpinned.add(1);
    assertThat(ask(question, null))
        .isInstanceOfSatisfying(
            PlanOutcome.Unavailable.class,
            refusal -> assertThat(refusal.missing()).containsExactly(1));
    unpinned.clear();
    assertExact(issued(ask(question, null)), batches.get(1));
  }

  @Test
  void everyQuestionSurvivesALostPartitionAndALateDropBeforeItsFinalCut() {
    Points fixed = Points.of(SPACE, 120, 120);
    var among = new Siting.Among(all().concat(Points.of(SPACE, 400, 401)));
    Points corner = Points.of(Space.EUCLIDEAN_2, 200, 200, 220, 200, 200, 220, 200, 200);
    var scope = new Scope(List.of(), List.of(), List.of(new Polygon(List.of(corner))));
    beforePin =
        pin -> {
          if (pin == 2) {
            unpinned.add(0);
            batches.addAll(List.of(cloud(0), Points.of(SPACE, 400, 400)));
          }
        };
    for (Siting siting : List.of(Siting.AT_DROPS, among)) {
      for (int k : List.of(0, 9)) {
        pins = 0;
        unpinned.clear();
        batches.subList(3, batches.size()).clear();
        Plan plan =
            issued(
                ask(
                    (k == 0 ? Question.fewestSites(12) : Question.sites(k))
                        .withSeconds(seconds)
                        .withSiting(siting)
                        .withAllowPartial(true)
                        .withThreads(2)
                        .withFixed(fixed)
                        .withScope(scope),
                    null));

        var verifier = new Verifier(plan);
        List.of(1, 2, 4).forEach(batch -> verifier.accept(batch % 3, batches.get(batch)));
        assertThat(verifier.finish(Set.of(0, 1, 2), 1).faults()).isEmpty();
        assertThat(plan.missing()).containsExactly(0);
      }
    }
  }

  @Test
  void aPartitionOutsideTheScopeIsNotMissed() {
    unpinned.add(1);
    var scope = new Scope(List.of(0, 2), List.of(), List.of());
    Plan plan =
        issued(
            ask(
                Question.of(9, seconds).withSiting(Siting.AT_DROPS).withThreads(2).withScope(scope),
                null));
    assertThat(plan.complete()).isTrue();
    assertExact(plan, batches.get(0).concat(batches.get(2)));
  }

  @Test
  void aRefusalListsThePartitionThatIsDownAndTheOneThatNeverPins() {
    unpinned.addAll(List.of(1, 2));
    onlySlow = Set.of(1);

    assertThat(((PlanOutcome.Unavailable) ask(false, null)).missing()).containsExactly(1, 2);
  }

  @Test
  void aRefusalListsAPartitionWhosePinTheDeadlineCutShort() {
    unpinned.add(1);
    Deadline asked = Deadline.after(0, () -> nanos);
    nanos += 9_000_000_000L;

    PlanOutcome outcome =
        new Planner(new Scripted(), publisher, memory, 1 << 30, () -> Instant.EPOCH, 1)
            .answer(Question.of(9, 0).withThreads(2), asked, null, _ -> {});

    assertThat(((PlanOutcome.Unavailable) outcome).missing()).containsExactly(1);
  }

  @Test
  void aRefusalNamesTheStepThatWasSlow() {
    unpinned.add(1);
    onlySlow = Set.of(1);

    var refusal = (PlanOutcome.Unavailable) ask(false, null);

    assertThat(refusal.missing()).containsExactly(1);
    assertThat(refusal.reason()).contains("The time went to pinning the partitions (9.7 s)");
  }

  private PlanOutcome ask(boolean allowPartial, @Nullable Plan earlier) {
    return ask(
        Question.of(9, seconds)
            .withSiting(Siting.AT_DROPS)
            .withAllowPartial(allowPartial)
            .withThreads(2),
        earlier);
  }

  private PlanOutcome ask(Question question, @Nullable Plan earlier) {
    return new Planner(
            new Scripted(), publisher, memory, 1 << 30, () -> Instant.EPOCH.plusNanos(nanos), 1)
        .answer(question, Deadline.after(0, () -> nanos), earlier, _ -> {});
  }

  private void assertOwesNothingToPartitionZero(Plan plan) {
    Points left = batches.get(1).concat(batches.get(2));
    assertThat(plan.missing()).containsExactly(0);
    assertExact(plan, left);
    assertThat(Shapes.radius(plan.sites(), left)).isZero();
  }

  private Points all() {
    return batches.stream().reduce(Points::concat).orElseThrow();
  }

  private static Points cloud(int origin) {
    return new Points(
        SPACE, new SplittableRandom(origin).doubles(600, origin, origin + 50).toArray());
  }

  /// Batch b belongs to partition b mod 3. Surveys and results travel as bytes.
  private final class Scripted implements DropSource {
    @Override
    public Space space() {
      return SPACE;
    }

    @Override
    public SortedSet<Integer> partitions() {
      return new TreeSet<>(List.of(0, 1, 2));
    }

    @Override
    public Coverage pin(Deadline timeout) {
      beforePin.accept(++pins);
      if (pins > 1 && laterPinSeconds > 0) {
        double left = timeout.secondsLeft();
        nanos += (long) (1e9 * Math.min(left, laterPinSeconds));
        if (left < laterPinSeconds) {
          return Coverage.NONE;
        }
      }
      nanos += unpinned.isEmpty() ? 0 : timeout.timeLeft().toNanos();
      return new Coverage(
          partitions().stream()
              .filter(p -> !unpinned.contains(p))
              .map(p -> snapshot(p, Long.MAX_VALUE).entry())
              .toList());
    }

    @Override
    public Coverage pin(SortedSet<Integer> wanted, Deadline timeout) {
      lastWanted = wanted;
      return DropSource.super.pin(wanted, timeout);
    }

    @Override
    public <R> CoveredResult<R> ask(Coverage cut, PartitionQuery<R> query, Deadline timeout) {
      beforeSurvey.accept(query);
      CoveredResult<R> merged = query.emptyCoveredResult();
      for (Coverage.Entry entry : cut.entries()) {
        if (silent.contains(entry.partition())) {
          nanos += timeout.timeLeft().toNanos();
          continue;
        }
        PartitionSnapshot snapshot = snapshot(entry.partition(), entry.version());
        byte[] reply = answer(PartitionQuery.decode(ByteBuffer.wrap(query.encode())), snapshot);
        summaryBytes += query instanceof NetQuery ? reply.length : 0;
        var part =
            new CoveredResult<>(
                Coverage.of(snapshot.entry()), query.decodeResult(ByteBuffer.wrap(reply)));
        merged = query.merge(merged, doubled ? query.merge(part, part) : part);
      }
      return merged;
    }

    @Override
    public Set<Integer> absentFor(double seconds) {
      return longAbsent;
    }

    @Override
    public Set<Integer> onlySlow() {
      return onlySlow;
    }

    @Override
    public long bytesMoved() {
      return 0;
    }

    private static <R> byte[] answer(PartitionQuery<R> query, PartitionSnapshot snapshot) {
      return query.encodeResult(query.answer(snapshot));
    }

    private PartitionSnapshot snapshot(int partition, long version) {
      var segments = new ArrayList<PartitionSnapshot.Layer>();
      for (int batch = partition; batch < batches.size() && segments.size() < version; batch += 3) {
        segments.add(
            new PartitionSnapshot.Layer(Segment.of(batches.get(batch)), segments.size() + 1));
      }
      return new PartitionSnapshot(
          partition, segments.size(), segments, upTo -> digest(partition, upTo));
    }

    private long digest(int partition, long version) {
      return IntStream.range(0, (int) version)
          .mapToLong(batch -> Arrays.hashCode(batches.get(partition + 3 * batch).coordinates()))
          .sum();
    }
  }
}
