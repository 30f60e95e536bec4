package depot.solver;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import depot.cut.Cut;
import depot.cut.NetFetcher;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.geometry.Sphere;
import depot.plan.Plan;
import depot.plan.Question;
import depot.plan.Siting;
import depot.planner.PlanOutcome;
import depot.planner.PlanPublisher;
import depot.planner.Planner;
import depot.planner.Plans;
import depot.query.DropSource;
import depot.query.WarmUpDropSource;
import depot.search.Auditor;
import depot.search.Deadline;
import depot.search.NetSource;
import depot.search.Problem;
import depot.search.Solution;
import depot.search.schedule.Scheduler;
import depot.search.schedule.WorkClock;
import depot.search.workingset.NetSizes;
import depot.search.workingset.WorkingSet;
import depot.solver.greedy.FarthestFirst;
import depot.solver.greedy.Recentring;
import depot.spatial.Vectors;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/// Annealing against hulls, on counted work and one thread. The drops fill a square, and a radius
/// is compared with that of the thinnest cover of its area, which no cover with a boundary reaches.
class HullMethodTest {
  private static final int SITES = 150;
  private static final int DROPS = 1_200_000;
  private static final double WORK_SECONDS = 0.5;
  private static final double SIDE_METRES = 600_000;
  private static final double IDEAL_RADIUS = SIDE_METRES / Math.sqrt(1.5 * Math.sqrt(3) * SITES);

  private static final double MAX_RADIUS = 1.06 * IDEAL_RADIUS;

  private static final Points SQUARE = square(DROPS);
  private static final Points NONE = Points.of(Space.EUCLIDEAN_2);

  private long seed = 1;

  private record Result(String method, Solution solution) {}

  private static Points square(int drops) {
    return Points.of(
        Space.EUCLIDEAN_2,
        new SplittableRandom(1).doubles(2L * drops, -SIDE_METRES / 2, SIDE_METRES / 2).toArray());
  }

  /// @param summarised the drops that the nets and the hulls know of
  /// @param unknown more drops, which only audits find
  private Result search(Points summarised, Points unknown, Points fixed, int k) {
    return search(summarised, unknown, fixed, k, WORK_SECONDS);
  }

  private Result search(Points summarised, Points unknown, Points fixed, int k, double seconds) {
    NetSource nets = new NetFetcher(cutOf(summarised));
    Auditor auditor = cutOf(summarised.concat(unknown)).withFixed(fixed);
    var problem = new Problem(summarised.space(), k, Siting.ANYWHERE, fixed);
    Points net = nets.fetch(0, NetSizes.coarse(k)).points();
    Points sites =
        new Recentring(net, Siting.ANYWHERE)
            .improve(fixed, FarthestFirst.traverse(net, fixed, k, 0));
    var best = new ArrayList<>(List.of(new Solution(sites, auditor.audit(sites, 0).radius())));
    String method =
        RadiusSearch.improve(
                problem,
                best.getLast(),
                false,
                new WorkingSet(problem.space(), nets),
                auditor,
                new Scheduler(1, Deadline.after(seconds, new WorkClock()), seed),
                best::add)
            .orElseThrow();
    assertThat(best.getLast().sites().size()).isLessThanOrEqualTo(k);
    assertThat(best.getLast().radius())
        .isEqualTo(auditor.audit(best.getLast().sites(), 0).radius());
    return new Result(method, best.getLast());
  }

  private static Cut cutOf(Points drops) {
    DropSource source = Plans.drops(List.of(drops));
    Deadline clock = Deadline.after(600, System::nanoTime);
    return new Cut(source, source.pin(clock), clock, 600);
  }

  private static void assertAnnealed(Result result) {
    assertThat(result.method()).isEqualTo("sites by hull annealing");
    assertThat(result.solution().radius()).isLessThan(MAX_RADIUS);
  }

  @Test
  void coversASquareAndRepeatsItselfForASeed() {
    Result result = search(SQUARE, NONE, NONE, SITES);
    assertAnnealed(result);
    assertThat(search(SQUARE, NONE, NONE, SITES)).isEqualTo(result);
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "-17, 180", "60, -179"})
  void coversTheSameSquareOnTheSphere(double latitude, double longitude) {
    Points none = Points.of(Space.GEO);
    assertAnnealed(search(onSphere(latitude, longitude), none, none, SITES));
  }

  /// The time is over before the only stage has ended. Greedy sites reach 1.25 times the ideal
  /// radius.
  @Test
  void aSearchThatRunsOutOfTimeStillGivesItsFirstSites() {
    assertThat(search(SQUARE, NONE, NONE, SITES, 0.021).solution().radius())
        .isLessThan(1.22 * IDEAL_RADIUS);
  }

  @Test
  void cellsAtAPoleAreTooNarrowToBeFull() {
    Points none = Points.of(Space.GEO);
    Result result = search(onSphere(90, 0), none, none, SITES);
    assertThat(result.method()).isEqualTo("sites by cover search");
  }

  @Test
  void farOutliersCostOneSiteEach() {
    Points outliers = Points.of(Space.EUCLIDEAN_2, 1e9, 0, -3e6, 7e11, 4e5, 0);
    assertAnnealed(search(SQUARE.concat(outliers), NONE, NONE, SITES + 3));
  }

  @Test
  void dropsThatOnlyAnAuditFindsAreAbsorbed() {
    Points strays = Points.of(Space.EUCLIDEAN_2, 5e6, 0, 0, SIDE_METRES / 2 + IDEAL_RADIUS / 3);
    assertAnnealed(search(SQUARE, strays, NONE, SITES + 2));
  }

  @Test
  void fixedDepotsTakeThePlaceOfSites() {
    Points fixed = FarthestFirst.traverse(search(SQUARE, NONE, NONE, SITES).solution().sites(), 20);
    Result result = search(SQUARE, NONE, fixed.concat(fixed), SITES - 20);
    assertThat(result.method()).isEqualTo("sites by hull annealing");
    // Ignoring the depots would cost 7%.
    assertThat(result.solution().radius()).isLessThan(1.03 * MAX_RADIUS);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void aWarmPlanFreesASiteForANewPlaceWithFewMoves(long anySeed) {
    seed = anySeed;
    Solution earlier = search(SQUARE, NONE, NONE, SITES).solution();
    Points grown = SQUARE.concat(Points.of(Space.EUCLIDEAN_2, 1e6, 0, 0, -2e6));

    Plan plan = planFrom(earlier.sites(), grown, Question.MAX_SITES);

    assertThat(plan.radius()).isLessThan(1.04 * earlier.radius());
    assertThat(requireNonNull(plan.movement()).moved()).isBetween(1, SITES / 10);
    assertThat(plan.sites().size()).isEqualTo(SITES);
  }

  @Test
  void poorSitesGiveWayToALatticeUnlessMovesAreLimited() {
    Points greedy = FarthestFirst.traverse(square(20_000), SITES);

    assertThat(planFrom(greedy, SQUARE, Question.MAX_SITES).radius()).isLessThan(MAX_RADIUS);
    assertThat(requireNonNull(planFrom(greedy, SQUARE, 30).movement()).moved()).isBetween(1, 30);
  }

  private Plan planFrom(Points sites, Points drops, int maxMoved) {
    Question question = Question.of(SITES, 2).withThreads(1).withFrom(sites).withMaxMoved(maxMoved);
    var planner =
        new Planner(Plans.drops(List.of(drops)), PlanPublisher.ALONE, InstantSource.system(), seed);
    PlanOutcome outcome =
        planner.answer(question, Deadline.after(2, new WorkClock()), null, _ -> {});
    return ((PlanOutcome.Issued) outcome).plan();
  }

  @ParameterizedTest
  @EnumSource(names = {"GEO", "EUCLIDEAN_2"})
  void theWarmUpOnSolidDropsUsesHullsAndDiscs(Space space) {
    var planner =
        new Planner(WarmUpDropSource.solid(space), PlanPublisher.ALONE, InstantSource.system(), 1);
    Question question = Question.of(WarmUpDropSource.SOLID_SITES, 3).withThreads(1);
    PlanOutcome outcome =
        planner.answer(question, Deadline.after(3, new WorkClock()), null, _ -> {});
    assertThat(((PlanOutcome.Issued) outcome).plan().steps())
        .extracting(Plan.Step::name)
        .contains("sites by hull annealing", "bound by solid discs");
  }

  @Test
  void sparseDropsAndDropsBeyondTheGridAreLeftToTheCoverSearch() {
    assertThat(search(square(160_000), NONE, NONE, SITES).method())
        .isEqualTo("sites by cover search");
    Points beyond = SQUARE.concat(Points.of(Space.EUCLIDEAN_2, 1e18, 0));
    assertThat(search(beyond, NONE, NONE, SITES).method()).isEqualTo("sites by cover search");
  }

  /// The square, projected on to the sphere from its tangent plane at a point.
  private static Points onSphere(double latitude, double longitude) {
    double[] middle = Vectors.of(Points.of(Space.GEO, latitude, longitude)).values();
    double[] east =
        Vectors.of(Points.of(Space.GEO, 0, Math.IEEEremainder(longitude + 90, 360))).values();
    double[] south = Vectors.of(Points.of(Space.GEO, latitude - 90, longitude)).values();
    var vectors = new double[3 * DROPS];
    for (int i = 0; i < vectors.length; i++) {
      double offset =
          SQUARE.coordinate(i / 3, 0) * south[i % 3] + SQUARE.coordinate(i / 3, 1) * east[i % 3];
      vectors[i] = middle[i % 3] + offset / Sphere.RADIUS_METRES;
    }
    return new Vectors(3, vectors).locate(Space.GEO);
  }
}
