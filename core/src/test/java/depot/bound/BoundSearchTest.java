package depot.bound;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import depot.geometry.Points;
import depot.geometry.Shapes;
import depot.geometry.Space;
import depot.plan.Certificate;
import depot.plan.Siting;
import depot.planner.BruteForce;
import depot.search.Deadline;
import depot.search.NetSource;
import depot.search.Problem;
import depot.search.schedule.Scheduler;
import depot.search.schedule.WorkClock;
import depot.search.workingset.WorkingSet;
import depot.solver.greedy.FarthestFirst;
import depot.spatial.ZOrder;
import depot.verify.CertificateCheck;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class BoundSearchTest {
  @Property(seed = "1", tries = 60)
  void noBoundIsAboveTheOptimum(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    Space space = Shapes.anySpace(random);
    Points drops = scattered(space, 9, random);
    int k = random.nextInt(1, 5);
    Certificate best = search(drops, k, witnesses(drops, k), Schedulers.ofTicks(60_000, 2, seed));
    assertThat(best.lowerBound()).isLessThanOrEqualTo(BruteForce.optimum(drops, k));
  }

  @Property(seed = "2", tries = 60)
  void awkwardDropsGetCertificatesThatAnIndependentCheckConfirms(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    Points drops = Shapes.awkward(Shapes.anySpace(random), random.nextInt(2, 400), random);
    int k = random.nextInt(1, 20);
    search(drops, k, witnesses(drops, k), Schedulers.ofTicks(40_000, 1 + k % 3, seed));
  }

  @Property(seed = "3", tries = 40)
  void rowsKeepClearOfFixedDepots(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    Space space = Shapes.anySpace(random);
    Points drops = scattered(space, 200, random);
    var problem = new Problem(space, 4, Siting.ANYWHERE, scattered(space, 3, random));
    Certificate best =
        search(problem, drops, weak(problem, drops), Schedulers.ofTicks(30_000, 2, seed));
    assertThat(best.lowerBound()).isGreaterThan(weak(problem, drops).lowerBound());
    assertThat(IntStream.range(0, best.rows().size()))
        .allMatch(row -> Shapes.gap(best.rows(), row, problem.fixed()) > best.lowerBound());
  }

  @Property(seed = "4", tries = 40)
  void amongCandidatesOnlyTheirBallsCount(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    Space space = Shapes.anySpace(random);
    Points drops = scattered(space, 100, random);
    Points candidates = scattered(space, 12, random);
    var problem = new Problem(space, 2, new Siting.Among(candidates));
    Certificate best =
        search(problem, drops, witnesses(drops, 2), Schedulers.ofTicks(100_000, 2, seed));
    double optimum =
        IntStream.range(0, 12 * 12)
            .mapToDouble(pair -> Shapes.radius(drops, candidates.select(pair / 12, pair % 12)))
            .min()
            .orElseThrow();
    assertThat(best.lowerBound()).isBetween(0.8 * optimum, optimum);
  }

  /// Witnesses prove only 87% of a triangle's circumradius, and less of a larger simplex's.
  @ParameterizedTest
  @EnumSource(Space.class)
  void oneSiteIsBoundedByTheSmallestBall(Space space) {
    int axes = space.axes();
    var corners = new double[(axes + 1) * axes];
    Arrays.fill(corners, 0, axes, (1 - Math.sqrt(axes + 1)) / axes);
    IntStream.range(0, axes).forEach(axis -> corners[(axis + 1) * axes + axis] = 1);
    Points drops = Points.of(space, corners);
    double optimum = BruteForce.optimum(drops, 1);
    Certificate best = search(drops, 1, witnesses(drops, 1), Schedulers.ofTicks(1_000_000, 1, 1));
    assertThat(best.lowerBound()).isBetween(0.99 * optimum, optimum);
  }

  /// Fifty discs that cover a unit square have at least its area.
  @Test
  void aFilledSquareGetsAboveTheBoundOfItsArea() {
    Points drops = square();
    Certificate best = search(drops, 50, witnesses(drops, 50), Schedulers.ofTicks(60_000, 2, 1));
    assertThat(best.lowerBound()).isGreaterThan(Math.sqrt(1 / (50 * Math.PI)));
  }

  /// Twenty balls that cover a unit cube have at least its volume.
  @ParameterizedTest
  @CsvSource({"EUCLIDEAN_3, 0.2286", "EUCLIDEAN_4, 0.3173"})
  void softBallsProveAFilledCubeAboveTheBoundOfItsVolume(Space space, double byVolume) {
    Points cube =
        new Points(space, new SplittableRandom(1).doubles(30_000L * space.axes()).toArray());
    Points outlier =
        new Points(space, new SplittableRandom(2).doubles(space.axes(), 1e3, 1e4).toArray());
    var found = new ArrayList<Certificate>();

    assertThat(methodFor(cube.concat(outlier), 21, found)).isEqualTo(BoundMethod.SOFT_BALLS);

    Points rows = found.getLast().rows();
    assertThat(found.getLast().lowerBound()).isGreaterThan(byVolume);
    assertProved(found.getLast(), problem(cube, 21));
    assertThat(distinct(rows.select(ZOrder.of(rows)))).hasSize(rows.size());
  }

  @Test
  void theTailsOfAGaussianAreTooSparseForSoftBalls() {
    var random = new SplittableRandom(1);
    var coordinates = new double[4 * 30_000];
    Arrays.setAll(coordinates, _ -> random.nextGaussian());
    assertThat(methodFor(new Points(Space.EUCLIDEAN_4, coordinates), 50, new ArrayList<>()))
        .isEqualTo(BoundMethod.VOLUME);
  }

  /// Audits have found every drop again, and none may become two rows.
  private static BoundMethod methodFor(Points drops, int k, List<Certificate> found) {
    var net = new NetSource.Coreset(drops.select(ZOrder.of(drops)), 0);
    var workingSet = new WorkingSet(drops.space(), (_, _) -> net);
    workingSet.add(drops);
    var scheduler = new Scheduler(1, Deadline.after(0.7, new WorkClock()), 1);
    return BoundSearch.improve(
        problem(drops, k), witnesses(drops, k), () -> 1e20, workingSet, scheduler, found::add);
  }

  @Test
  void aWarmStartBuildsOnItsCertificate() {
    Points drops = square();
    Certificate first = search(drops, 50, witnesses(drops, 50), Schedulers.ofTicks(12_000, 1, 1));
    Certificate second = search(drops, 50, first, Schedulers.ofTicks(40_000, 1, 2));
    assertThat(first.rows().size()).isGreaterThan(51);
    assertThat(second.lowerBound()).isGreaterThan(first.lowerBound());
  }

  @Test
  void rowsThatAreLeftProveAlmostAsMuch() {
    Points drops = square();
    Problem problem = problem(drops, 50);
    Certificate whole = search(drops, 50, witnesses(drops, 50), Schedulers.ofTicks(30_000, 1, 1));
    Scheduler scheduler = Schedulers.ofTicks(30_000, 1, 2);
    Certificate part =
        BoundSearch.reprove(
            problem, whole, row -> whole.rows().coordinate(row, 0) < 0.95, scheduler);
    assertThat(part.lowerBound()).isBetween(0.9 * whole.lowerBound(), whole.lowerBound());
    assertThat(CertificateCheck.objection(part, 50, 2)).isEmpty();
    assertThat(IntStream.range(0, part.rows().size()))
        .allMatch(row -> part.rows().coordinate(row, 0) < 0.95);
    assertThat(BoundSearch.reprove(problem, whole, _ -> true, scheduler)).isSameAs(whole);
    assertThat(BoundSearch.reprove(problem, whole, row -> row < 50, scheduler).lowerBound())
        .isZero();
  }

  @Test
  void dropsThatAuditsAddedBecomeRows() {
    Points corners = Points.of(Space.EUCLIDEAN_2, 0, 0, 0, 1, 1, 0, 1, 1);
    var workingSet = new WorkingSet(corners.space(), (_, _) -> new NetSource.Coreset(corners, 10));
    workingSet.add(Points.of(corners.space(), 10, 0, 10, 0, 0, 0));
    var found = new ArrayList<Certificate>();
    BoundSearch.improve(
        problem(corners, 1),
        witnesses(corners, 1),
        () -> 10,
        workingSet,
        Schedulers.ofTicks(100_000, 1, 1),
        found::add);
    Points rows = found.getLast().rows();
    assertThat(found.getLast().lowerBound()).isBetween(4.9, Math.hypot(10, 1) / 2);
    assertThat(distinct(rows.select(ZOrder.of(rows)))).hasSize(rows.size());
  }

  @Test
  void aNetThatNeverComesDoesNotHoldUpTheDeadline() {
    Points drops = square();
    var never = new CompletableFuture<NetSource.Coreset>();
    var found = new ArrayList<Certificate>();
    BoundSearch.improve(
        problem(drops, 5),
        witnesses(drops, 5),
        () -> 1,
        new WorkingSet(drops.space(), (_, _) -> never.join()),
        Schedulers.ofTicks(50, 2, 1),
        found::add);
    never.cancel(false);
    assertThat(found).isEmpty();
  }

  @Test
  void aNetSourcesFailureIsPassedOn() {
    Points drops = square();
    NetSource broken =
        (_, _) -> {
          throw new IllegalStateException("partition 3 is away");
        };
    Scheduler scheduler = Schedulers.ofTicks(1_000_000, 2, 1);
    assertThatThrownBy(() ->
            BoundSearch.improve(
                problem(drops, 5),
                witnesses(drops, 5),
                () -> 1,
                new WorkingSet(drops.space(), broken),
                scheduler,
                _ -> {}))
        .isInstanceOf(IllegalStateException.class)
        .hasMessageContaining("partition 3 is away");
  }

  /// The last certificate, once all of them have been held to the search's promises.
  private static Certificate search(Points drops, int k, Certificate start, Scheduler scheduler) {
    return search(problem(drops, k), drops, start, scheduler);
  }

  private static Certificate search(
      Problem problem, Points drops, Certificate start, Scheduler scheduler) {
    Points sorted = drops.select(ZOrder.of(drops));
    var net = new NetSource.Coreset(sorted.select(distinct(sorted)), 0);
    var found = new ArrayList<>(List.of(start));
    // No radius is known, so nothing but the proof keeps the bound down.
    BoundSearch.improve(
        problem,
        start,
        () -> 1e20,
        new WorkingSet(drops.space(), (_, _) -> net),
        scheduler,
        found::add);
    for (int i = 1; i < found.size(); i++) {
      Points rows = found.get(i).rows();
      assertThat(found.get(i).lowerBound()).isGreaterThan(found.get(i - 1).lowerBound());
      assertProved(found.get(i), problem);
      assertThat(distinct(rows.select(ZOrder.of(rows)))).hasSize(rows.size());
      assertThat(IntStream.range(0, rows.size()))
          .allMatch(row -> ZOrder.search(sorted, rows.coordinates(), rows.offset(row)) >= 0);
    }
    return found.getLast();
  }

  private static void assertProved(Certificate certificate, Problem problem) {
    if (!(problem.siting() instanceof Siting.Among among)) {
      assertThat(CertificateCheck.objection(certificate, problem.k(), 2)).isEmpty();
      return;
    }
    Points rows = certificate.rows();
    for (int candidate = 0; candidate < among.candidates().size(); candidate++) {
      long held = 0;
      for (int row = 0; row < rows.size(); row++) {
        boolean inside =
            rows.distance(row, among.candidates(), candidate) <= certificate.lowerBound();
        held += inside ? certificate.weights()[row] : 0;
      }
      assertThat(held * problem.k()).isLessThan(Arrays.stream(certificate.weights()).sum());
    }
  }

  private static int[] distinct(Points sorted) {
    return IntStream.range(0, sorted.size())
        .filter(drop -> drop == 0 || !Arrays.equals(sorted.at(drop), sorted.at(drop - 1)))
        .toArray();
  }

  private static Certificate witnesses(Points drops, int k) {
    return Witnesses.of(FarthestFirst.traverse(drops.select(ZOrder.of(drops)), k + 1), k);
  }

  /// Witnesses whose bound is lowered until no fixed depot is that near to one.
  private static Certificate weak(Problem problem, Points drops) {
    Points picks = FarthestFirst.traverse(drops.select(ZOrder.of(drops)), problem.k() + 1);
    Certificate witnesses = Witnesses.of(picks, problem.k());
    double bound =
        IntStream.range(0, picks.size())
            .mapToDouble(pick -> Shapes.gap(picks, pick, problem.fixed()))
            .reduce(witnesses.lowerBound(), Math::min);
    return new Certificate(picks, witnesses.weights(), 0.9 * bound);
  }

  private static Points scattered(Space space, int count, SplittableRandom random) {
    return Points.of(space, random.doubles((long) count * space.axes(), -40, 40).toArray());
  }

  private static Problem problem(Points drops, int k) {
    return new Problem(drops.space(), k, Siting.ANYWHERE);
  }

  private static Points square() {
    return Points.of(Space.EUCLIDEAN_2, new SplittableRandom(1).doubles(2 * 30_000).toArray());
  }
}
