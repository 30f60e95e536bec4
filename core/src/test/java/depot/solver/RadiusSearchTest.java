package depot.solver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import depot.cut.Cut;
import depot.cut.NetFetcher;
import depot.geometry.Points;
import depot.geometry.Shapes;
import depot.geometry.Space;
import depot.index.Segment;
import depot.plan.Siting;
import depot.planner.BruteForce;
import depot.query.LocalDropSource;
import depot.query.PartitionSnapshot;
import depot.search.Auditor;
import depot.search.Deadline;
import depot.search.NetSource;
import depot.search.Problem;
import depot.search.Solution;
import depot.search.schedule.Scheduler;
import depot.search.schedule.WorkClock;
import depot.search.workingset.WorkingSet;
import depot.solver.greedy.FarthestFirst;
import depot.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RadiusSearchTest {
  /// Drops with their real nets and audits.
  private record Trial(Problem problem, Points drops, NetSource nets, Auditor auditor) {
    static Trial of(Points drops, int k, Siting siting) {
      var holding = PartitionSnapshot.of(0, 1, List.of(Segment.of(drops)));
      var local = new LocalDropSource(drops.space(), List.of(holding), ForkJoinPool.commonPool());
      var clock = Deadline.after(600, System::nanoTime);
      var cut = new Cut(local, local.pin(clock), clock, 600);
      return new Trial(new Problem(drops.space(), k, siting), drops, new NetFetcher(cut), cut);
    }

    Trial withFixed(Points fixed) {
      return new Trial(
          new Problem(problem.space(), problem.k(), problem.siting(), fixed),
          drops,
          nets,
          (sites, beyond) -> auditor.audit(sites.concat(fixed), beyond));
    }

    Trial auditedBy(Auditor other) {
      return new Trial(problem, drops, nets, other);
    }

    /// With no net finer than this.
    Trial starvedTo(int cells) {
      return new Trial(problem, drops, (error, _) -> nets.fetch(error, cells), auditor);
    }

    List<Solution> fresh(int threads, Deadline deadline) {
      return from(FarthestFirst.traverse(drops, problem.k()), false, threads, deadline);
    }

    /// The start, then every solution reported.
    List<Solution> from(Points sites, boolean warm, int threads, Deadline deadline) {
      var start = new Solution(sites, Shapes.radius(drops, sites.concat(problem.fixed())));
      var solutions = new ArrayList<>(List.of(start));
      var scheduler = new Scheduler(threads, deadline, 1);
      RadiusSearch.improve(
          problem,
          start,
          warm,
          new WorkingSet(drops.space(), nets),
          auditor,
          scheduler,
          solutions::add);
      return solutions;
    }

    double best(int readings) {
      return fresh(1, Fixtures.afterReadings(readings)).getLast().radius();
    }
  }

  @Property(seed = "1", tries = 150)
  void everySolutionIsBetterTrueAndAllowed(
      @ForAll long seed, @ForAll boolean atDrops, @ForAll boolean warm) {
    var random = new SplittableRandom(seed);
    Points drops = Shapes.awkward(Shapes.anySpace(random), random.nextInt(1, 800), random);
    int k = 1 << random.nextInt(9);
    Trial trial =
        Trial.of(drops, k, atDrops ? Siting.AT_DROPS : Siting.ANYWHERE)
            .starvedTo(1 << random.nextInt(12));
    Points start = FarthestFirst.traverse(drops, random.nextInt(1, k + 1));
    List<Solution> solutions =
        trial.from(start, warm, random.nextInt(1, 4), Fixtures.afterReadings(600));
    assertThat(solutions.stream().map(Solution::radius))
        .isSortedAccordingTo(Comparator.reverseOrder())
        .doesNotHaveDuplicates();
    Solution last = solutions.getLast();
    assertThat(last.sites().size()).isLessThanOrEqualTo(k);
    assertThat(Shapes.radius(drops, last.sites())).isLessThanOrEqualTo(last.radius() * (1 + 1e-7));
    assertThat(!atDrops || Shapes.radius(last.sites(), drops) == 0).isTrue();
  }

  @Property(seed = "2", tries = 40)
  void aDozenDropsGetTheOptimum(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    Points drops = Fixtures.even(Shapes.anySpace(random), 10, 40, random);
    int k = random.nextInt(1, 5);
    assertThat(Trial.of(drops, k, Siting.ANYWHERE).best(8_000) / BruteForce.optimum(drops, k))
        .isBetween(1 - 1e-9, 1.005);
  }

  @Property(seed = "3", tries = 40)
  void theBestPairOfCandidatesJoinsTheFixedDepots(@ForAll long seed, @ForAll boolean warm) {
    var random = new SplittableRandom(seed);
    Space space = Shapes.anySpace(random);
    Points drops = Fixtures.even(space, 100, 40, random);
    Points candidates = Fixtures.even(space, 25, 40, random);
    Points fixed = Fixtures.even(space, random.nextInt(4), 40, random);
    double optimum = Double.POSITIVE_INFINITY;
    for (int pair = 0; pair < 25 * 25; pair++) {
      Points sites = candidates.select(pair / 25, pair % 25).concat(fixed);
      optimum = Math.min(optimum, Shapes.radius(drops, sites));
    }
    Trial trial = Trial.of(drops, 2, new Siting.Among(candidates)).withFixed(fixed);
    Solution best =
        trial.from(candidates.select(0), warm, 1, Fixtures.afterReadings(5_000)).getLast();
    assertThat(Shapes.radius(best.sites(), candidates)).isZero();
    assertThat(best.radius() / optimum).isCloseTo(1, within(1e-9));
  }

  @Test
  void newSitesFillTheHalfOfACubeThatFixedDepotsLeave() {
    Points drops = Fixtures.even(Space.EUCLIDEAN_3, 20_000, 4, new SplittableRandom(1));
    Points fixed = Points.of(drops.space(), 1, 1, 1, 1, 1, 3, 1, 3, 1, 1, 3, 3);
    assertThat(Trial.of(drops, 4, Siting.ANYWHERE).withFixed(fixed).best(3_000))
        .isLessThan(Math.sqrt(3));
  }

  @ParameterizedTest
  @CsvSource({"u1060, 10, 2273.08", "u1060, 60, 781.17", "rl1323, 20, 2016.40"})
  void publishedRadiiAreReachedWithinHalfAPercent(String instance, int k, double published)
      throws IOException {
    Path file =
        Path.of(System.getProperty("depot.root", ".."), "data", "tsplib", instance + ".csv");
    double[] coordinates =
        Files.readAllLines(file).stream()
            .skip(1)
            .flatMap(line -> Arrays.stream(line.split(",")))
            .mapToDouble(Double::parseDouble)
            .toArray();
    assertThat(
            Trial.of(new Points(Space.EUCLIDEAN_2, coordinates), k, Siting.AT_DROPS).best(20_000))
        .isBetween(published - 0.01, 1.005 * published);
  }

  @ParameterizedTest
  @ValueSource(strings = {"planted-2d", "planted-3d", "planted-4d"})
  void auditsMakeUpForACoarseNet(String workload) {
    Points drops = Workload.named(workload, 20_000, 1, 1, 20).partition(0);
    assertThat(Trial.of(drops, 20, Siting.ANYWHERE).starvedTo(1_000).best(3_000))
        .isBetween(1.0, 1.01);
  }

  @Test
  void aWarmStartCoversAFarDropAndMovesFewSites() {
    int k = 150;
    Points drops = Fixtures.even(Space.EUCLIDEAN_2, 10_000, 1, new SplittableRandom(1));
    Solution earlier = Trial.of(drops, k, Siting.ANYWHERE).fresh(1, aSecondOfWork()).getLast();
    Trial today = Trial.of(drops.concat(Points.of(drops.space(), 50, 50)), k, Siting.ANYWHERE);
    Solution repaired = today.from(earlier.sites(), true, 1, aSecondOfWork()).getLast();
    assertThat(repaired.radius()).isLessThan(1.5 * earlier.radius());
    assertThat(
            IntStream.range(0, k)
                .filter(site ->
                    Shapes.gap(repaired.sites(), site, earlier.sites()) > repaired.radius() / 10))
        .hasSizeBetween(1, k / 10);
  }

  @Test
  void aWarmStartLetsPoorSitesGo() {
    Points drops = Fixtures.even(Space.EUCLIDEAN_2, 10_000, 1, new SplittableRandom(1));
    Trial trial = Trial.of(drops, 150, Siting.ANYWHERE);
    Points poor = FarthestFirst.traverse(drops, 150);
    assertThat(trial.from(poor, true, 1, aSecond()).getLast().radius())
        .isLessThan(1.03 * trial.fresh(1, aSecond()).getLast().radius());
  }

  /// With this clock audits run in the search's own thread, so every run gives the same sites.
  private static Deadline aSecondOfWork() {
    return Deadline.after(1, new WorkClock());
  }

  private static Deadline aSecond() {
    var nanos = new AtomicLong();
    return Deadline.after(1, () -> nanos.addAndGet(100_000));
  }

  @Test
  void aCancelledSearchLeavesAStuckAuditBehind() {
    var asked = new AtomicInteger();
    var answer = new CompletableFuture<Auditor.AuditFindings>();
    Points drops = Fixtures.even(Space.GEO, 500, 10, new SplittableRandom(1));
    Trial trial =
        Trial.of(drops, 5, Siting.ANYWHERE)
            .auditedBy((_, _) -> {
              asked.incrementAndGet();
              return answer.join();
            });
    Points start = FarthestFirst.traverse(drops, 5);
    var deadline = Deadline.after(600, System::nanoTime).orWhen(() -> asked.get() == 2);
    List<Solution> solutions = trial.from(start, true, 2, deadline);
    answer.complete(new Auditor.AuditFindings(0, Points.of(Space.GEO)));
    assertThat(deadline.secondsElapsed()).isLessThan(600);
    assertThat(solutions).hasSize(1);
  }

  @Test
  void aFailedAuditEndsEverySearchAndReachesTheCaller() {
    var failure = new IllegalArgumentException("partition 3 is away");
    var failed = new AtomicBoolean();
    Trial sound =
        Trial.of(Fixtures.even(Space.GEO, 500, 10, new SplittableRandom(1)), 5, Siting.ANYWHERE);
    Trial failsOnce =
        sound.auditedBy((sites, beyond) -> {
          if (!sites.equals(FarthestFirst.traverse(sound.drops(), 5)) && !failed.getAndSet(true)) {
            throw failure;
          }
          return sound.auditor().audit(sites, beyond);
        });
    var deadline = Deadline.after(600, System::nanoTime);
    assertThatThrownBy(() -> failsOnce.fresh(3, deadline)).isSameAs(failure);
    assertThat(deadline.passed()).isFalse();
  }
}
