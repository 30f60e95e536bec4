package depot.planner;

import static org.assertj.core.api.Assertions.assertThat;

import depot.KCenter;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.index.Segment;
import depot.plan.ByRoad;
import depot.plan.Coverage;
import depot.plan.Plan;
import depot.plan.PlanProgress;
import depot.plan.Question;
import depot.plan.RoadMap;
import depot.query.CoveredResult;
import depot.query.DropSource;
import depot.query.HeapBudget;
import depot.query.LocalDropSource;
import depot.query.PartitionQuery;
import depot.query.PartitionSnapshot;
import depot.query.StopDemandCache;
import depot.roads.RandomRoads;
import depot.roads.StopDemand;
import depot.search.Deadline;
import depot.search.schedule.WorkClock;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedSet;
import java.util.SplittableRandom;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/// The drops change between the search and the final cut.
class RoadStrategyTest {
  private final SplittableRandom random = new SplittableRandom(1);
  private final RoadMap map = RandomRoads.grid(20, 0, random);
  private final Points corner = RandomRoads.places(100, 6, random);
  private final Points all = corner.concat(RandomRoads.places(500, 20, random));
  private final List<Long> fetched = new ArrayList<>();

  @Test
  void newPlacesAreServed() {
    assertThat(KCenter.verify(planWhile(corner, all, 0), all)).isEmpty();
  }

  @Test
  void aPlanGivenBackWithItsOwnRadiusIsEnough() {
    KCenter planner = KCenter.of(all).reproducible(1);
    Plan plan = planner.solve(Question.of(5, 0).withEpsilon(1).withRoads(ByRoad.on(map)));

    Question again = Question.fewestSites(plan.radius()).withFixed(plan.sites()).withSeconds(0);

    assertThat(planner.solve(again.withRoads(ByRoad.on(map))).k()).isZero();
  }

  @Test
  void removedDropsLeaveTheCertificate() {
    assertThat(KCenter.verify(planWhile(all, corner, 2), corner)).isEmpty();
  }

  @Test
  void aFinalCutFetchesOnlyTheArrivalsAndThinsTheSample() {
    Points more = all.concat(RandomRoads.places(40_000, 20, random));

    assertThat(KCenter.verify(planWhile(all, more, 0), more)).isEmpty();
    assertThat(fetched).containsExactly(600L, 40_000L);
  }

  @Test
  void arrivalsBeyondAGivenRadiusGetSitesAndThoseOffTheMapAreCounted() {
    Points more = all.concat(Points.of(Space.GEO, 5, 5));
    Question question = Question.fewestSites(150).withRoads(ByRoad.on(map).withOffMapSkipped(true));

    Plan plan = planWhile(question, corner, more, 0);

    assertThat(KCenter.verify(plan, more)).isEmpty();
    assertThat(plan.dropsLeftOut()).isEqualTo(1);
    assertThat(fetched).containsExactly(100L, 500L);
  }

  @Test
  void anEarlierBoundIsKeptAtOnceUnlessOneOfItsRowsIsGone() {
    Plan earlier = planWhile(all, all, 0);

    Plan again = planFrom(earlier, all);

    assertThat(again.lowerBound()).isEqualTo(earlier.lowerBound());
    assertThat(KCenter.verify(again, all)).isEmpty();
    assertThat(KCenter.verify(planFrom(earlier, corner), corner)).isEmpty();
    Points atStops = map.graph().places(map.stopIndex().snap(all));
    assertThat(KCenter.verify(planFrom(earlier, atStops), atStops)).isEmpty();
  }

  @Test
  void theNextPlanFetchesOnlyTheArrivalsToo() {
    Points more = all.concat(RandomRoads.places(20, 20, random));
    var first = PartitionSnapshot.of(0, 1, List.of(Segment.of(all)));
    var held = new AtomicReference<>(first);
    var cache = new StopDemandCache(new HeapBudget(1 << 30), _ -> map.stopIndex().paged());
    var planner =
        new Planner(
            new OnePartition(held, first, cache, fetched),
            PlanPublisher.ALONE,
            InstantSource.system(),
            1);
    Question question = Question.of(5, 0).withThreads(1).withRoads(ByRoad.on(map));
    var _ = planner.answer(question, Deadline.after(0, new WorkClock()), null, _ -> {});
    held.set(PartitionSnapshot.of(0, 2, List.of(Segment.of(more))));

    PlanOutcome next = planner.answer(question, Deadline.after(0, new WorkClock()), null, _ -> {});

    assertThat(KCenter.verify(((PlanOutcome.Issued) next).plan(), more)).isEmpty();
    assertThat(fetched).containsExactly(600L, 20L);
  }

  /// A cluster stops a question that is overdue.
  @Test
  void aSearchThatIsStoppedDoesNotCallItsQuestionUnanswerable() {
    var stopped = new AtomicBoolean();
    Deadline deadline = Deadline.after(0, new WorkClock()).orWhen(stopped::get);

    assertThat(answer(0, deadline, _ -> stopped.set(true)))
        .isInstanceOf(PlanOutcome.Unavailable.class);
  }

  @Test
  void aLateSearchEndsWithTheFirstProofOfItsGuarantee() {
    var clock = new WorkClock();
    var reports = new ArrayList<PlanProgress>();

    var _ = Plans.issued(answer(1e-5, Deadline.after(1e-5, clock), reports::add));

    assertThat(reports)
        .filteredOn(report -> report.radius() <= 2.1 * report.lowerBound())
        .singleElement()
        .matches(first -> clock.getAsLong() / 1e9 < 1.2 * first.seconds());
  }

  private PlanOutcome answer(double seconds, Deadline deadline, Consumer<PlanProgress> progress) {
    var source =
        new LocalDropSource(
            Space.GEO,
            List.of(PartitionSnapshot.of(0, 1, List.of(Segment.of(all)))),
            ForkJoinPool.commonPool());
    return new Planner(source, PlanPublisher.ALONE, InstantSource.system(), 1)
        .answer(
            Question.of(20, seconds).withThreads(1).withRoads(ByRoad.on(map)),
            deadline,
            null,
            progress);
  }

  private static Plan planFrom(Plan earlier, Points drops) {
    var source =
        new LocalDropSource(
            Space.GEO,
            List.of(PartitionSnapshot.of(0, 1, List.of(Segment.of(drops)))),
            ForkJoinPool.commonPool());
    PlanOutcome outcome =
        new Planner(source, PlanPublisher.ALONE, InstantSource.system(), 2)
            .answer(
                earlier.question().withSeconds(0),
                Deadline.after(0, new WorkClock()),
                earlier,
                _ -> {});
    return ((PlanOutcome.Issued) outcome).plan();
  }

  private Plan planWhile(Points before, Points after, long lastRemoval) {
    return planWhile(Question.sites(5).withRoads(ByRoad.on(map)), before, after, lastRemoval);
  }

  private Plan planWhile(Question asked, Points before, Points after, long lastRemoval) {
    var first = PartitionSnapshot.of(0, 1, List.of(Segment.of(before)));
    var held = new AtomicReference<>(first);
    var later =
        new PartitionSnapshot(
            0, 2, List.of(new PartitionSnapshot.Layer(Segment.of(after), 2)), _ -> 0, lastRemoval);
    Question question = asked.withSeconds(0.05).withThreads(1);
    var cache = new StopDemandCache(new HeapBudget(1 << 30), _ -> map.stopIndex().paged());
    PlanOutcome outcome =
        new Planner(
                new OnePartition(held, first, cache, fetched),
                PlanPublisher.ALONE,
                InstantSource.system(),
                1)
            .answer(
                question,
                Deadline.after(question.seconds(), new WorkClock()),
                null,
                _ -> held.set(later));
    return ((PlanOutcome.Issued) outcome).plan();
  }

  private record OnePartition(
      AtomicReference<PartitionSnapshot> held,
      PartitionSnapshot first,
      StopDemandCache cache,
      List<Long> fetched)
      implements DropSource {
    @Override
    public Space space() {
      return Space.GEO;
    }

    @Override
    public SortedSet<Integer> partitions() {
      return Coverage.of(snapshot().entry()).partitions();
    }

    @Override
    public Coverage pin(Deadline deadline) {
      return Coverage.of(snapshot().entry());
    }

    @Override
    public <R> CoveredResult<R> ask(Coverage cut, PartitionQuery<R> query, Deadline deadline) {
      if (StopDemandCache.Subject.of(query).isEmpty()) {
        return query.run(snapshot());
      }
      R demand = cache.answer(query, snapshot(), (_, reader) -> Optional.of(reader.apply(first)));
      fetched.add(((StopDemand) demand).dropsOnMap());
      return new CoveredResult<>(Coverage.of(snapshot().entry()), demand);
    }

    @Override
    public boolean acceptsWrites() {
      return true;
    }

    @Override
    public long bytesMoved() {
      return 0;
    }

    private PartitionSnapshot snapshot() {
      return Objects.requireNonNull(held.get());
    }
  }
}
