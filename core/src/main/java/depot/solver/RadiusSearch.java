package depot.solver;

import depot.geometry.Space;
import depot.geometry.Sphere;
import depot.plan.Siting;
import depot.search.Auditor;
import depot.search.HullSource.HullSummary;
import depot.search.Problem;
import depot.search.Solution;
import depot.search.schedule.AsyncCall;
import depot.search.schedule.HullSchedule;
import depot.search.schedule.Scheduler;
import depot.search.schedule.SiteSchedule;
import depot.search.workingset.WorkingSet;
import depot.solver.hull.HullRegion;
import depot.solver.state.Incumbent;
import depot.spatial.KdTree;
import depot.spatial.Vectors;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/// The anytime search for sites with a smaller radius. It trusts nothing but audits: they give the
/// radius of some sites, and the drops that a summary lacks.
///
/// The [SiteMethod] is chosen here. A plan on a surface, with sites anywhere, uses the [HullMethod]
/// if *the drops fill their cells*: in a grid about a fifth of the radius wide, enough of the
/// occupied cells have a drop near each corner. Hulls fill in the gaps between sparser drops, of
/// which the [NetMethod] makes good use. journal/decisions/hull-annealing.md has the measurements.
public final class RadiusSearch {
  /// The share of the cells that must be full.
  private static final double MIN_FULL_SHARE = 0.45;

  /// Fewer sites are mostly on the boundary, where a lattice does not help.
  private static final int MIN_SITES_FOR_HULLS = 100;

  /// Beyond this radius, a Voronoi cell on the sphere is too curved for its tangent plane.
  private static final double MAX_GEO_RADIUS_FOR_HULLS = 0.1 * Sphere.RADIUS_METRES;

  /// A search ends at about these shares of the greedy radius, and of the median distance between
  /// adjacent greedy sites. Drops that the greedy sites missed inflate only the first.
  private static final double EXPECTED_SHARE_OF_RADIUS = 0.8;

  private static final double EXPECTED_SHARE_OF_SPACING = 0.75;

  /// Searched sites are farther apart than greedy ones with the same radius.
  private static final double SEARCHED_SHARE_OF_SPACING = 0.66;

  /// The search waits for the hulls for this share of its time, and then works on nets until they
  /// arrive. After the second share it is too late to change the method.
  private static final double HULL_WAIT_SHARE = 0.2;

  private static final double LAST_CHANGE_SHARE = 0.6;

  /// A brief search waits longer for cached hulls. On a busy machine, indexing them takes that
  /// long.
  private static final double BRIEF_HULL_WAIT_SHARE = 0.55;

  /// The work of fetching a cell's hull and indexing it, for a work clock.
  private static final long OPERATIONS_PER_HULL = 1_000;

  private RadiusSearch() {}

  /// Searches until the time is over, and reports each audited solution that beats all before it.
  ///
  /// @param warm whether `start` has an earlier plan's sites, which should not move without need. A
  ///   solution must then also beat its [MovePenalty].
  /// @return the name of the last method that was used, if any was
  public static Optional<String> improve(
      Problem problem,
      Solution start,
      boolean warm,
      WorkingSet workingSet,
      Auditor auditor,
      Scheduler scheduler,
      Consumer<Solution> better) {
    if (start.radius() == 0) {
      return Optional.empty();
    }
    var schedule = new SiteSchedule(scheduler);
    try (var incumbent =
        new Incumbent(start, auditor, schedule, warm ? new MovePenalty(start, better) : better)) {
      if (!warm && !schedule.adoptIfSlow(auditor.latestSeconds())) {
        // Only to time an audit. If audits fail, the next one will report it.
        var _ = incumbent.startAudit(start.sites(), incumbent.radius());
      }
      SiteMethod nets = new NetMethod(problem, start, warm, workingSet, incumbent, schedule);
      if ((warm && problem.origin().isEmpty()) || !mayUseHulls(problem, start)) {
        nets.improve(scheduler);
        incumbent.awaitAuditOfLargeGain();
        return Optional.of(nets.name());
      }
      double radius = expectedRadius(problem, start);
      AsyncCall<Optional<SiteMethod>> hulls =
          scheduler.start(() ->
              fetchRegion(problem, radius, workingSet, scheduler)
                  .map(region ->
                      new HullMethod(
                          problem,
                          region,
                          radius,
                          maxMovedFromOrigin(problem, start),
                          workingSet,
                          incumbent,
                          schedule)));
      boolean expected =
          workingSet.hulls().isCached() && HullSchedule.isBrief(scheduler, problem.k());
      SiteMethod used =
          run(hulls, expected ? BRIEF_HULL_WAIT_SHARE : HULL_WAIT_SHARE, nets, scheduler);
      incumbent.awaitAuditOfLargeGain();
      return Optional.of(used.name());
    }
  }

  /// Whether a fresh search is likely to anneal against hulls, and would then lose next to nothing
  /// with only a quarter of a scheduler's threads.
  public static boolean needsFewThreads(
      Problem problem, Solution start, WorkingSet workingSet, Scheduler scheduler) {
    return workingSet.hulls().isCached()
        && HullSchedule.isAmple(scheduler, problem.k())
        && mayUseHulls(problem, start);
  }

  /// Runs the preferred method if it turns out to exist, and the other at all other times.
  private static SiteMethod run(
      AsyncCall<Optional<SiteMethod>> preferred,
      double waitShare,
      SiteMethod other,
      Scheduler scheduler) {
    Scheduler early = scheduler.share(LAST_CHANGE_SHARE);
    var chosen = new AtomicReference<SiteMethod>();
    BooleanSupplier choose =
        () -> {
          if (chosen.get() == null && preferred.isDone() && !early.isOver()) {
            early.await(preferred).orElseThrow().ifPresent(chosen::set);
          }
          return chosen.get() != null;
        };
    var _ = scheduler.share(waitShare).await(preferred);
    if (!choose.getAsBoolean()) {
      other.improve(scheduler.until(choose));
    }
    SiteMethod method = chosen.get();
    if (method == null) {
      return other;
    }
    if (method.improve(scheduler)) {
      return method;
    }
    other.improve(scheduler);
    return other;
  }

  /// The problem's limit is on further moves, after those that gave new places their first sites.
  private static int maxMovedFromOrigin(Problem problem, Solution start) {
    if (problem.origin().isEmpty()) {
      return problem.maxMoved();
    }
    return problem.maxMoved() + MovePenalty.countMoved(problem.origin(), start);
  }

  private static boolean mayUseHulls(Problem problem, Solution start) {
    return problem.space().axes() == 2
        && problem.siting() instanceof Siting.Anywhere
        && start.sites().size() >= MIN_SITES_FOR_HULLS
        && (problem.space() != Space.GEO
            || expectedRadius(problem, start) <= MAX_GEO_RADIUS_FOR_HULLS);
  }

  private static double expectedRadius(Problem problem, Solution start) {
    Vectors sites = Vectors.of(start.sites());
    var tree = new KdTree(sites);
    double[] spacings =
        IntStream.range(0, sites.size())
            .mapToDouble(site -> {
              int nearest = tree.nearestExcept(sites.values(), sites.offset(site), site);
              return start.sites().distance(site, start.sites(), nearest);
            })
            .sorted()
            .toArray();
    double spacing = spacings[spacings.length / 2];
    return problem.origin().isEmpty()
        ? Math.min(EXPECTED_SHARE_OF_RADIUS * start.radius(), EXPECTED_SHARE_OF_SPACING * spacing)
        : Math.min(start.radius(), SEARCHED_SHARE_OF_SPACING * spacing);
  }

  private static Optional<HullRegion> fetchRegion(
      Problem problem, double radius, WorkingSet workingSet, Scheduler scheduler) {
    boolean brief = HullSchedule.isBrief(scheduler, problem.k());
    Optional<HullSummary> summary =
        workingSet
            .hulls()
            .fetch(radius, problem.k() + problem.fixed().size(), MIN_FULL_SHARE, brief);
    summary.ifPresent(found -> scheduler.countWork(OPERATIONS_PER_HULL * found.hulls().size()));
    return summary.map(found -> new HullRegion(problem.space(), found));
  }
}
