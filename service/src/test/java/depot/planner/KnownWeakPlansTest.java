package depot.planner;

import static depot.KnownBug.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import depot.KCenter;
import depot.RoadMaps;
import depot.geometry.Drops;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.index.Segment;
import depot.plan.ByRoad;
import depot.plan.Capacity;
import depot.plan.Plan;
import depot.plan.Question;
import depot.plan.ServiceRules;
import depot.query.LocalDropSource;
import depot.query.PartitionSnapshot;
import depot.search.Deadline;
import depot.search.schedule.WorkClock;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.ForkJoinPool;
import org.junit.jupiter.api.Test;

/// Open bugs of the searches. On one thread and a clock of work, every run is the same.
class KnownWeakPlansTest {
  private static final Points SQUARE =
      new Points(Space.EUCLIDEAN_2, new SplittableRandom(1).doubles(20_000).toArray());

  private final WorkClock clock = new WorkClock();
  private final List<SearchDraft> sentToStandby = new ArrayList<>();

  @Test
  void aStandbyGetsACertificateUnderARule() {
    Question plain = Question.of(5, 0.05);
    for (Question question : List.of(plain.withCover(0.99), plain.withCapacity("3x"))) {
      sentToStandby.clear();
      assertThat(plan(SQUARE, question).lowerBound()).isPositive();

      double bound = sentToStandby.getLast().certificate().lowerBound();
      expectFailure("MJ3", "actual: 0.0 to be greater", () -> assertThat(bound).isPositive());
    }
  }

  @Test
  void aCapacityThatBindsNowhereCostsNothing() {
    Question question = Question.of(100, 0.3);
    Plan plain = plan(SQUARE, question);
    Plan limited = plan(SQUARE, question.withCapacity("10000"));

    expectRatioAbove("K58", 1.05, limited.radius() / plain.radius());
    expectRatioAbove("K59", 1.05, plain.lowerBound() / limited.lowerBound());
  }

  @Test
  void aCapacityKeepsToItsSeconds() {
    var _ = plan(SQUARE, Question.of(100, 0.02).withCapacity("1x"));

    expectRatioAbove("K47", 4, clock.getAsLong() / 0.02e9);
  }

  @Test
  void aSearchByRoadKeepsToItsSeconds() {
    int side = 40;
    var roads = new RoadMaps.Builder();
    var stops = new double[2 * side * side];
    for (int stop = 0; stop < side * side; stop++) {
      stops[2 * stop] = 0.01 * Math.floorDiv(stop, side);
      stops[2 * stop + 1] = 0.01 * (stop % side);
      var _ = roads.addVertex(stops[2 * stop], stops[2 * stop + 1], true);
      for (int before : new int[] {stop % side == 0 ? -1 : stop - 1, stop - side}) {
        if (before >= 0) {
          roads.addArc(stop, before, 60);
          roads.addArc(before, stop, 60);
        }
      }
    }
    Question question = Question.of(100, 1e-5).withRoads(ByRoad.on(roads.build(_ -> {})));

    var _ = plan(new Points(Space.GEO, stops), question);

    expectRatioAbove("K48", 4, clock.getAsLong() / 1e4);
  }

  /// The third depot can take the thousandth that each of its neighbours cannot: a radius of 10.
  @Test
  void tightUnequalCapacitiesGetAPlan() {
    Points places = Points.of(Space.EUCLIDEAN_2, 0, 0, 10, 0, 20, 0, 30, 0);
    Points candidates = places.concat(Points.of(Space.EUCLIDEAN_2, 40, 0));
    var drops = new Drops(places, null, new long[] {7_000, 2_000, 5_000, 1_000});
    var capacity =
        new Capacity(
            Capacity.Unit.WEIGHT, 1_000, List.of(), List.of(7_000L, 1_999L, 5_002L, 999L, 11_000L));
    Question question =
        Question.of(5, 0).withCandidates(candidates).withRules(ServiceRules.DEFAULT.with(capacity));

    expectFailure(
        "K53",
        "no lower bound could be proved",
        () -> assertThat(KCenter.of(List.of(drops)).reproducible(1).solve(question)).isNotNull());
  }

  private static void expectRatioAbove(String id, double tolerable, double ratio) {
    assertThat(ratio).isFinite();
    expectFailure(
        id, "to be less than: " + tolerable, () -> assertThat(ratio).isLessThan(tolerable));
  }

  private Plan plan(Points drops, Question question) {
    var source =
        new LocalDropSource(
            drops.space(),
            List.of(PartitionSnapshot.of(0, 1, List.of(Segment.of(drops)))),
            ForkJoinPool.commonPool());
    var standby =
        new DraftHandover() {
          @Override
          public Optional<SearchDraft> inherited() {
            return Optional.empty();
          }

          @Override
          public void offer(SearchDraft draft) {
            sentToStandby.add(draft);
          }

          @Override
          public DraftHandover forK(int k) {
            return this;
          }
        };
    Deadline deadline = Deadline.after(question.seconds(), clock);
    PlanOutcome outcome =
        new Planner(source, PlanPublisher.ALONE, InstantSource.system(), 1)
            .answer(question.withThreads(1), deadline, null, _ -> {}, standby);
    return ((PlanOutcome.Issued) outcome).plan();
  }
}
