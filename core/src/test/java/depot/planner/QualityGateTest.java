package depot.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import depot.KCenter;
import depot.cut.NetCache;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Coverage;
import depot.plan.Plan;
import depot.plan.Question;
import depot.plan.Siting;
import depot.query.CoveredResult;
import depot.query.DropSource;
import depot.query.PartitionQuery;
import depot.search.Deadline;
import depot.search.schedule.WorkClock;
import depot.solver.greedy.FarthestFirst;
import depot.workload.Workload;
import java.time.InstantSource;
import java.util.List;
import java.util.SortedSet;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/// Ceilings on the radius and the factor that whole plans reach with a fixed amount of work.
///
/// Time is a [WorkClock] and there is one thread, so a result depends on the seed alone, and not on
/// the machine. journal/decisions/quality-gate.md says how the ceilings were set and which changes
/// they catch.
class QualityGateTest {
  private static final long AMPLE_HEAP_BYTES = 4L << 30;

  /// Leaves the planner only its smallest nets.
  private static final long TINY_HEAP_BYTES = 1;

  enum Case {
    COURIER("courier", 500_000, 300, 3, 96_600, 1.086),
    /// Few audits fit, so the searches need a fine net.
    SQUARE_WITH_SLOW_AUDITS("uniform-2d", 1_000_000, 1_000, 3, 0.0211, 1.276),
    /// As at full size, a net holds a small part of the drops. Most of its error is in the gaps
    /// between three balls, which the projection repair closes.
    COURIER_WITH_COARSE_NETS("courier", 3_000_000, 1_000, 3, 50_950, 1.166),
    /// The drops fill the square, so the bound has solid discs.
    SOLID_SQUARE("uniform-2d", 2_000_000, 100, 3, 0.0666, 1.082),
    /// The drops fill their cells, so the sites are annealed against hulls.
    DENSE_SQUARE("uniform-2d", 2_000_000, 300, 1.5, 0.03745, 1.195),
    /// These two fill a volume, so the bound is fitted to soft balls.
    CUBE("uniform-3d", 200_000, 100, 2, 0.166, 1.194),
    HYPERCUBE("uniform-4d", 100_000, 50, 2, 0.3395, 1.191),
    COURIER_AT_DROPS("courier", 200_000, 200, 2, 132_900, 1.185),
    SQUARE_AT_DROPS("uniform-2d", 200_000, 200, 1, 0.0475, 1.222),
    COURIER_AMONG_CANDIDATES("courier", 200_000, 200, 1, 134_500, 1.077),
    /// Starts from a plan for all but 1% of the drops.
    COURIER_WARM("courier", 200_000, 200, 1, 122_600, 1.091);

    private final String workload;
    private final int drops;
    private final int k;
    private final double workSeconds;
    private final double maxRadius;
    private final double maxFactor;

    Case(
        String workload, int drops, int k, double workSeconds, double maxRadius, double maxFactor) {
      this.workload = workload;
      this.drops = drops;
      this.k = k;
      this.workSeconds = workSeconds;
      this.maxRadius = maxRadius;
      this.maxFactor = maxFactor;
    }

    List<Plan> plans(long... seeds) {
      Points points = Workload.named(workload, drops, 1, 1).partition(0);
      Siting siting =
          switch (this) {
            case COURIER_AT_DROPS, SQUARE_AT_DROPS -> Siting.AT_DROPS;
            case COURIER_AMONG_CANDIDATES ->
                new Siting.Among(FarthestFirst.traverse(points, 50 * k));
            default -> Siting.ANYWHERE;
          };
      DropSource all = Plans.drops(List.of(points));
      LongFunction<Plan> fresh = seed -> plan(all, siting, seed, null);
      if (this != COURIER_WARM) {
        return LongStream.of(seeds).mapToObj(fresh).toList();
      }
      DropSource grown =
          Plans.drops(List.of(points, Workload.named(workload, drops / 100, 1, 2).partition(0)));
      return LongStream.of(seeds)
          .mapToObj(seed -> plan(grown, siting, seed, fresh.apply(seed)))
          .toList();
    }

    private Plan plan(DropSource local, Siting siting, long seed, @Nullable Plan earlier) {
      var clock = new WorkClock();
      double latencySeconds =
          switch (this) {
            case SQUARE_WITH_SLOW_AUDITS -> 0.03;
            case COURIER_WITH_COARSE_NETS -> 0.05;
            default -> 0;
          };
      long heapBytes = this == COURIER_WITH_COARSE_NETS ? TINY_HEAP_BYTES : AMPLE_HEAP_BYTES;
      var planner =
          new Planner(
              new SlowDrops(local, clock, latencySeconds),
              PlanPublisher.ALONE,
              new NetCache(),
              heapBytes,
              InstantSource.system(),
              seed);
      Question question =
          Plans.question(k, workSeconds, Question.DEFAULT_EPSILON, siting, false).withThreads(1);
      return Plans.issued(
          planner.answer(question, Deadline.after(workSeconds, clock), earlier, _ -> {}));
    }
  }

  @ParameterizedTest
  @EnumSource
  void plansStayUnderTheirCeilings(Case tested) {
    // The effect that this case guards is only about twice the spread between seeds.
    List<Plan> plans =
        tested == Case.COURIER_WITH_COARSE_NETS ? tested.plans(1, 2, 3) : tested.plans(1);
    double radius = plans.stream().mapToDouble(Plan::radius).average().orElseThrow();
    double factor = plans.stream().mapToDouble(Plan::factor).average().orElseThrow();
    assertAll(
        () -> assertThat(radius).as("radius of %s", tested).isLessThan(tested.maxRadius),
        () -> assertThat(factor).as("factor of %s", tested).isLessThan(tested.maxFactor));
  }

  @ParameterizedTest
  @EnumSource(names = {"COURIER_WARM", "CUBE"})
  void theSameSeedGivesTheSamePlan(Case tested) {
    List<Plan> plans = tested.plans(7, 7);
    Plan first = plans.getFirst();
    Plan second = plans.getLast();
    assertThat(second.sites()).isEqualTo(first.sites());
    assertThat(second.certificate().rows()).isEqualTo(first.certificate().rows());
    assertThat(second.certificate().weights()).isEqualTo(first.certificate().weights());
  }

  /// The same work reaches this radius with 300 sites.
  @Test
  void theFewestSitesInAVolumeAreNearThoseOfAPlan() {
    Workload workload = Workload.named("uniform-4d", 200_000, 4, 1);
    Points[] partitions =
        IntStream.range(0, 4).mapToObj(workload::partition).toArray(Points[]::new);
    Plan plan =
        KCenter.of(partitions).reproducible(1).solve(Question.fewestSites(0.198).withSeconds(4));
    assertThat(plan.sites().size()).isLessThan(345);
    assertThat(plan.leastSites()).isGreaterThan(112);
  }

  /// Charges for the latency of every query, as a cluster would.
  private record SlowDrops(DropSource local, WorkClock clock, double latencySeconds)
      implements DropSource {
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
      return local.pin(deadline);
    }

    @Override
    public <R> CoveredResult<R> ask(Coverage cut, PartitionQuery<R> query, Deadline deadline) {
      clock.advance((long) (latencySeconds * 1e9));
      return local.ask(cut, query, deadline);
    }

    @Override
    public long bytesMoved() {
      return 0;
    }
  }
}
