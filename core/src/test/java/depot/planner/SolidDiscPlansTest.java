package depot.planner;

import static org.assertj.core.api.Assertions.assertThat;

import depot.bound.BoundSearch;
import depot.cut.Cut;
import depot.cut.HoleFetcher;
import depot.cut.NetCache;
import depot.cut.NetFetcher;
import depot.cut.RefusalDeadline;
import depot.geometry.Points;
import depot.geometry.Polygon;
import depot.geometry.Space;
import depot.index.Segment;
import depot.plan.Certificate;
import depot.plan.Coverage;
import depot.plan.Plan;
import depot.plan.Question;
import depot.plan.Scope;
import depot.plan.Siting;
import depot.query.CoveredResult;
import depot.query.DropSource;
import depot.query.LocalDropSource;
import depot.query.NetQuery;
import depot.query.OccupancyQuery;
import depot.query.PartitionQuery;
import depot.query.PartitionSnapshot;
import depot.query.PartitionSnapshot.Layer;
import depot.search.Deadline;
import depot.search.Problem;
import depot.search.schedule.Scheduler;
import depot.search.schedule.WorkClock;
import depot.search.workingset.WorkingSet;
import depot.verify.CertificateCheck;
import depot.verify.Verifier;
import depot.verify.WrittenShare;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ForkJoinPool;
import java.util.function.IntConsumer;
import java.util.function.IntToLongFunction;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// Whole plans with solid discs, on counted work. Every one is checked by the [Verifier].
///
/// Most cases fill the unit square. Partition 1 has a small patch in its middle, where no row of a
/// certificate lies, and partition 0 has the rest. So only the discs depend on partition 1.
class SolidDiscPlansTest {
  private static final Space PLANE = Space.EUCLIDEAN_2;
  private static final int DROPS = 120_000;
  private static final Question QUESTION = Question.of(16, 0.4).withThreads(1);

  private static final Question TOO_SHORT_FOR_NEW_DISCS = QUESTION.withSeconds(0.001);
  private static final double QUICK_SECONDS = 0.08;
  private static final Points SQUARE = square(DROPS, 1);
  private static final Points FRAME = where(SQUARE, drop -> !isInPatch(drop));
  private static final Points PATCH = where(SQUARE, SolidDiscPlansTest::isInPatch);
  private static final Points ONE_DROP = Points.of(PLANE, 0.1, 0.1);

  private final NetCache cache = new NetCache();

  /// The batches of each partition.
  private final List<List<Points>> batches =
      new ArrayList<>(List.of(List.of(FRAME), List.of(PATCH)));

  private final Set<Integer> unreachable = new HashSet<>();
  private final List<OccupancyQuery> bitmapQueries = new CopyOnWriteArrayList<>();
  private IntConsumer beforePin = _ -> {};

  /// Whether partition 1 has one more version, which removed all of its drops.
  private boolean patchErased;

  @Test
  void theMethodIsNamedInTheSteps() {
    Plan plan = withDiscs(plan(QUESTION, null));

    assertThat(plan.steps()).extracting(Plan.Step::name).contains("bound by solid discs");
  }

  @ParameterizedTest
  @CsvSource({"-17, 180, 1", "72, 30, 3", "40, -100, 20", "51.5, 0, 0.01"})
  void discsServeAcrossTheAntimeridianFarNorthAndAtAnyScale(
      double latitude, double longitude, double degrees) {
    var drops = new Points.Builder(Space.GEO);
    var middle = new double[3];
    Space.GEO.embed(new double[] {latitude, longitude}, 0, middle, 0);
    var random = new SplittableRandom(1);
    double radius =
        Math.toRadians(degrees / 2) * Math.hypot(middle[0], Math.hypot(middle[1], middle[2]));
    while (drops.size() < DROPS) {
      double[] vector =
          IntStream.range(0, 3)
              .mapToDouble(axis -> middle[axis] + radius * random.nextDouble(-1, 1))
              .toArray();
      var drop = new double[2];
      Space.GEO.locate(vector, 0, drop, 0);
      drops.add(drop, 0);
    }
    batches.clear();
    batches.add(List.of(drops.build()));

    withDiscs(plan(QUESTION, null));
  }

  @Test
  void sharesFillTheDiscsOnlyTogether() {
    Plan plan = withDiscs(plan(QUESTION, null));
    int bytes = 200_000;
    WrittenShare frame = WrittenShare.of(plan, bytes, share -> share.accept(0, FRAME));
    WrittenShare patch = WrittenShare.of(plan, bytes, share -> share.accept(1, PATCH));

    assertThat(WrittenShare.join(plan, bytes, List.of(frame)).finish(Set.of(), 2).faults())
        .anyMatch(fault -> fault.contains("not solid"));
    assertThat(WrittenShare.join(plan, bytes, List.of(frame, patch)).finish(Set.of(), 2).faults())
        .isEmpty();
  }

  @Test
  void aVerifierWithLittleMemoryAgreesAfterMorePasses() {
    var verifier = new Verifier(withDiscs(plan(QUESTION, null)), 30_000);
    int passes = 0;

    do {
      passes++;
      verifier.accept(0, FRAME);
      verifier.accept(1, PATCH);
    } while (verifier.beginAnotherPass());

    assertThat(passes).isGreaterThan(1);
    assertThat(verifier.finish(Set.of(), 2).faults()).isEmpty();
  }

  @Test
  void fixedDepotsTakeTheirShareOfTheDiscs() {
    withDiscs(plan(QUESTION.withFixed(Points.of(PLANE, 0.5, 0.5, 0.2, 0.8, 0.9, 0.1)), null));
  }

  @Test
  void aWarmPlanInheritsTheDiscsAndTheBitmapFollowsTheDrops() {
    Plan first = withDiscs(plan(QUESTION, null));
    batches.set(1, List.of(PATCH, ONE_DROP));
    bitmapQueries.clear();

    assertThat(plan(QUESTION.withSeconds(0.01), first).certificate()).isSameAs(first.certificate());
    withDiscs(plan(QUESTION, null));
    assertThat(bitmapQueries).isEmpty();

    batches.set(1, List.of(PATCH, ONE_DROP, square(DROPS / 10, 2)));
    withDiscs(plan(QUESTION, null));
    assertThat(bitmapQueries).isNotEmpty().allMatch(query -> query.known().drops() == DROPS);
  }

  @Test
  void aWarmSearchRaisesTheBoundWhenNewPlacesTakeSites() {
    Plan first = withDiscs(plan(QUESTION, null));
    batches.set(1, List.of(PATCH, Points.of(PLANE, 3, 3, -2, 0)));

    assertThat(withDiscs(plan(QUESTION, first)).lowerBound())
        .isGreaterThan(1.03 * first.lowerBound());
  }

  @Test
  void aRememberedBitmapGivesDiscsInAFifthOfTheTime() {
    double full = withDiscs(plan(QUESTION, null)).lowerBound();

    Plan quick = withDiscs(plan(QUESTION.withSeconds(QUICK_SECONDS), null));

    assertThat(quick.lowerBound()).isGreaterThan(0.9 * full);
  }

  /// Counted work is not divided among threads, so these run at a quarter of the expected speed.
  @ParameterizedTest
  @CsvSource({"0.016", "0.02"})
  void theFirstProofIsFinishedOnASlowMachineAndIsLittleLate(double seconds) {
    Plan full = withDiscs(plan(QUESTION, null));
    Certificate witnesses = plan(QUESTION.withSeconds(0), null).certificate();
    var clock = new WorkClock();
    var drops = new Cluster(clock);
    Deadline minute = Deadline.after(60, clock);
    var cut = new Cut(drops, drops.pin(minute), minute, 60);
    var nets = new NetFetcher(cut, cache, NetQuery.MAX_CELLS);
    var better = new ArrayList<>(List.of(witnesses));

    BoundSearch.improve(
        new Problem(PLANE, QUESTION.k(), Siting.ANYWHERE),
        witnesses,
        full::radius,
        new WorkingSet(PLANE, nets, new HoleFetcher(cut, cache, 1L << 30)),
        new Scheduler(4, minute.fromNow(seconds), 1),
        better::add);

    assertThat(better.getLast().discs().count()).isPositive();
    assertThat(better.getLast().lowerBound()).isGreaterThan(1.1 * witnesses.lowerBound());
    assertThat(minute.secondsElapsed()).as("counted work").isLessThan(seconds + 0.1);
    var check = new CertificateCheck(better.getLast(), QUESTION.k(), Siting.ANYWHERE, null);
    check.accept(SQUARE);
    assertThat(check.objections(2)).isEmpty();
  }

  @Test
  void aLongSearchGoesOnToAFinerBitmapThatIsNotRemembered() {
    Plan first = withDiscs(plan(QUESTION, null));
    int level = bitmapQueries.getFirst().level();
    bitmapQueries.clear();
    var clock = new WorkClock();
    var drops = new Cluster(clock);
    Deadline minute = Deadline.after(60, clock);
    var cut = new Cut(drops, drops.pin(minute), minute, 60);
    var nets = new NetFetcher(cut, cache, NetQuery.MAX_CELLS);
    var better = new ArrayList<Certificate>();

    BoundSearch.improve(
        new Problem(PLANE, QUESTION.k(), Siting.ANYWHERE),
        first.certificate(),
        first::radius,
        new WorkingSet(PLANE, nets, new HoleFetcher(cut, cache, 1L << 30)),
        new Scheduler(1, minute, 1).until(() -> !better.isEmpty()),
        better::add);

    assertThat(bitmapQueries).isNotEmpty().allMatch(query -> query.level() > level);
    var check = new CertificateCheck(better.getFirst(), QUESTION.k(), Siting.ANYWHERE, null);
    check.accept(SQUARE);
    assertThat(check.objections(2)).isEmpty();
    bitmapQueries.clear();
    withDiscs(plan(QUESTION, null));
    assertThat(bitmapQueries).isEmpty();
  }

  @Test
  void aPartitionLostBeforeTheFinalCutLeavesAStrongBoundWithNoDiscs() {
    double whole = withDiscs(plan(QUESTION, null)).lowerBound();
    beforePin =
        pin -> {
          if (pin == 2) {
            unreachable.add(1);
          }
        };

    Plan partial = plan(QUESTION.withAllowPartial(true), null);

    assertThat(partial.missing()).containsExactly(1);
    assertThat(partial.certificate().discs().count()).isZero();
    assertThat(partial.lowerBound()).isGreaterThan(0.93 * whole);
  }

  /// The question is long enough for the longest repair, but most of its seconds have passed.
  @Test
  void aPartitionLostBeforeTheFinalCutLeavesAPlanWithinTheGrace() {
    beforePin =
        pin -> {
          if (pin == 2) {
            unreachable.add(1);
          }
        };
    Question question = QUESTION.withSeconds(20).withAllowPartial(true);
    double secondsLeft = 2;

    Plan partial = plan(question, null, secondsLeft, DraftHandover.NONE);

    assertThat(partial.missing()).containsExactly(1);
    assertThat(partial.steps().stream().mapToDouble(step -> step.seconds()).sum())
        .as("seconds of counted work, with half a second to spare for publishing")
        .isLessThan(secondsLeft + RefusalDeadline.PROMISED_GRACE_SECONDS - 0.5);
  }

  @Test
  void aPartialPlanUsesNeitherTheRememberedBitmapNorTheEarlierDiscs() {
    Plan whole = withDiscs(plan(QUESTION, null));
    unreachable.add(1);

    assertThat(plan(QUESTION.withSeconds(0.01).withAllowPartial(true), whole).missing())
        .containsExactly(1);
    withDiscs(plan(QUESTION.withAllowPartial(true), null));
  }

  @Test
  void batchesThatWereLostAndReplacedTakeTheirBitsAndDiscsWithThem() {
    Plan before = withDiscs(plan(QUESTION, null));
    // The same version, and no fewer drops.
    batches.set(1, List.of(where(square(PATCH.size() * 2, 3), drop -> !isInPatch(drop))));

    assertThat(plan(TOO_SHORT_FOR_NEW_DISCS, before).certificate().discs().count()).isZero();
    assertThat(plan(QUESTION.withSeconds(0.01), before).certificate())
        .isNotSameAs(before.certificate());
    withDiscs(plan(QUESTION, null));
  }

  @Test
  void anErasureTakesItsBitsAndDiscsWithIt() {
    SearchDraft draft = lastDraft();
    Plan before = withDiscs(plan(QUESTION, null));
    patchErased = true;

    assertThat(takenOver(QUESTION, draft, 0).certificate().discs().count()).isZero();
    assertThat(plan(TOO_SHORT_FOR_NEW_DISCS, before).certificate().discs().count()).isZero();
    assertThat(plan(QUESTION.withSeconds(0.01), before).certificate())
        .isNotSameAs(before.certificate());
    withDiscs(plan(QUESTION, before));
  }

  @Test
  void anErasureBetweenTheSearchAndTheFinalCutWithdrawsTheDiscs() {
    beforePin = pin -> patchErased = pin > 1;

    Plan plan = plan(QUESTION, null);

    assertThat(plan.coverage().entryOf(1).orElseThrow().drops()).isZero();
    assertThat(plan.certificate().discs().count()).isZero();
  }

  @Test
  void aCutThatIsBehindTheRememberedBitmapDoesNotUseIt() {
    batches.set(1, List.of(ONE_DROP, PATCH));
    withDiscs(plan(QUESTION, null));
    batches.set(1, List.of(ONE_DROP));

    withDiscs(plan(QUESTION, null));
  }

  @Test
  void dropsOutsideTheScopeFillNoDisc() {
    Plan whole = withDiscs(plan(QUESTION, null));
    var patch =
        new Polygon(
            List.of(Points.of(PLANE, 0.47, 0.47, 0.53, 0.47, 0.53, 0.53, 0.47, 0.53, 0.47, 0.47)));

    withDiscs(plan(QUESTION.withScope(new Scope(List.of(), List.of(), List.of(patch))), whole));
    withDiscs(plan(QUESTION.withScope(new Scope(List.of(0), List.of(), List.of())), whole));
  }

  @ParameterizedTest
  @CsvSource({"0", "1.6"})
  void aSuccessorPublishesTheLastDraftWithItsDiscsOrABetterOne(double secondsLeft) {
    SearchDraft draft = lastDraft();
    // The draft's radius does not hold for this drop, and its bound does.
    batches.set(1, List.of(PATCH, Points.of(PLANE, 1.01, 1.01)));

    Plan plan = withDiscs(takenOver(QUESTION, draft, secondsLeft));

    assertThat(plan.coverage().versionOf(1)).isEqualTo(2);
    assertThat(plan.lowerBound()).isGreaterThanOrEqualTo(draft.certificate().lowerBound());
    assertThat(plan.radius()).isLessThan(1.1 * draft.radius());
    assertThat(plan.steps()).extracting(Plan.Step::name).contains("take over");
  }

  @Test
  void aSuccessorWithdrawsTheDiscsOfBatchesThatWereLostAndReplaced() {
    SearchDraft draft = lastDraft();
    batches.set(1, List.of(where(square(PATCH.size() * 2, 3), drop -> !isInPatch(drop))));

    assertThat(takenOver(QUESTION, draft, 0).certificate().discs().count()).isZero();
  }

  @Test
  void aSuccessorWithdrawsTheDiscsIfAPartitionIsMissing() {
    SearchDraft draft = lastDraft();
    unreachable.add(1);

    Plan partial = takenOver(QUESTION.withAllowPartial(true), draft, 0);

    assertThat(partial.missing()).containsExactly(1);
    assertThat(partial.certificate().discs().count()).isZero();
  }

  private record Handover(Optional<SearchDraft> inherited, List<SearchDraft> offered)
      implements DraftHandover {
    @Override
    public void offer(SearchDraft draft) {
      offered.add(draft);
    }
  }

  private SearchDraft lastDraft() {
    var handover = new Handover(Optional.empty(), new ArrayList<>());
    Plan plan = withDiscs(plan(QUESTION, null, QUESTION.seconds(), handover));
    assertThat(handover.offered().getLast().certificate()).isSameAs(plan.certificate());
    return handover.offered().getLast();
  }

  private Plan takenOver(Question question, SearchDraft draft, double secondsLeft) {
    return plan(question, null, secondsLeft, new Handover(Optional.of(draft), new ArrayList<>()));
  }

  private static Plan withDiscs(Plan plan) {
    assertThat(plan.certificate().discs().count()).isPositive();
    return plan;
  }

  private Plan plan(Question question, @Nullable Plan earlier) {
    return plan(question, earlier, question.seconds(), DraftHandover.NONE);
  }

  private Plan plan(
      Question question, @Nullable Plan earlier, double seconds, DraftHandover handover) {
    var clock = new WorkClock();
    var planner =
        new Planner(
            new Cluster(clock), PlanPublisher.ALONE, cache, 1L << 30, InstantSource.system(), 1);
    Plan plan =
        Plans.issued(
            planner.answer(question, Deadline.after(seconds, clock), earlier, _ -> {}, handover));
    var verifier = new Verifier(plan);
    for (int partition : plan.coverage().partitions()) {
      if (partition != 1 || !patchErased) {
        batches.get(partition).forEach(batch -> verifier.accept(partition, batch));
      }
    }
    assertThat(verifier.finish(Set.of(), 2).faults()).isEmpty();
    return plan;
  }

  private static Points square(int drops, long seed) {
    return new Points(PLANE, new SplittableRandom(seed).doubles(2L * drops).toArray());
  }

  private static boolean isInPatch(double[] drop) {
    return Math.abs(drop[0] - 0.5) < 0.03 && Math.abs(drop[1] - 0.5) < 0.03;
  }

  private static Points where(Points drops, Predicate<double[]> kept) {
    return drops.select(
        IntStream.range(0, drops.size()).filter(drop -> kept.test(drops.at(drop))).toArray());
  }

  /// The batches as they are when a plan begins. A pin waits for unreachable partitions in vain.
  private final class Cluster implements DropSource {
    private final WorkClock clock;
    private final List<List<Layer>> layers;
    private final DropSource local;
    private int pins;

    Cluster(WorkClock clock) {
      this.clock = clock;
      layers = batches.stream().map(Cluster::layersOf).toList();
      local = at(partition -> batches.get(partition).size());
    }

    private static List<Layer> layersOf(List<Points> own) {
      return IntStream.range(0, own.size())
          .mapToObj(n -> new Layer(Segment.of(own.get(n)), n + 1))
          .toList();
    }

    private DropSource at(IntToLongFunction versions) {
      List<PartitionSnapshot> partitions =
          IntStream.range(0, layers.size())
              .mapToObj(partition -> snapshot(partition, (int) versions.applyAsLong(partition)))
              .toList();
      return new LocalDropSource(
          batches.getFirst().getFirst().space(), partitions, ForkJoinPool.commonPool());
    }

    private PartitionSnapshot snapshot(int partition, int upTo) {
      List<Points> own = batches.get(partition);
      LongUnaryOperator digests = version -> own.stream().limit(version).toList().hashCode();
      return upTo > own.size()
          ? new PartitionSnapshot(
              partition,
              upTo,
              List.of(),
              version -> digests.applyAsLong(version) + version / upTo,
              upTo)
          : new PartitionSnapshot(partition, upTo, layers.get(partition).subList(0, upTo), digests);
    }

    @Override
    public Space space() {
      return local.space();
    }

    @Override
    public SortedSet<Integer> partitions() {
      return local.partitions();
    }

    @Override
    public Coverage pin(Deadline deadline) {
      beforePin.accept(++pins);
      var reached = new TreeSet<>(partitions());
      if (reached.removeAll(unreachable) && pins > 1) {
        clock.advance(deadline.timeLeft().toNanos());
      }
      return at(
              partition -> batches.get(partition).size() + (partition == 1 && patchErased ? 1 : 0))
          .pin(deadline)
          .restrictedTo(reached);
    }

    @Override
    public <R> CoveredResult<R> ask(Coverage cut, PartitionQuery<R> query, Deadline deadline) {
      if (query instanceof OccupancyQuery occupancy) {
        bitmapQueries.add(occupancy);
      }
      return at(cut::versionOf).ask(cut, query, deadline);
    }

    @Override
    public long bytesMoved() {
      return 0;
    }
  }
}
