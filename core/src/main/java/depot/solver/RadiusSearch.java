package depot.solver;

import depot.search.Auditor;
import depot.search.Effort;
import depot.search.Layout;
import depot.search.Problem;
import depot.search.Sampler;
import depot.search.Siting;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// The anytime search for sites with a smaller radius.
///
/// It works on a net of the drops, and trusts nothing but audits: they say what a layout is worth,
/// and bring the drops that the net lacks. [FreshStart] and [WarmStart] tell the rest.
public final class RadiusSearch {
  private static final int COARSE_DROPS_FOR_A_SITE = 64;
  private static final int FINE_DROPS_FOR_A_SITE = 2_000;

  /// However few the sites, a net of this size is cheap and saves audits.
  private static final int CHEAP_NET = 200_000;

  /// Threads with fewer sites each would get in each other's way, and do better to race.
  private static final int SITES_FOR_A_THREAD = 50;

  private RadiusSearch() {}

  /// Searches until the deadline, and reports each audited layout that beats all before it.
  ///
  /// @param warm whether `start` is an earlier plan's layout, whose sites should not move without
  ///   need
  public static void improve(
      Problem problem,
      Layout start,
      boolean warm,
      Sampler sampler,
      Auditor auditor,
      Effort effort,
      Consumer<Layout> better) {
    if (start.radius() == 0) {
      return;
    }
    try (var crew = new Crew(effort.threads());
        var referee = new Referee(start, auditor, effort.deadline().orWhen(crew::hasFailed), better)) {
      int k = problem.k();
      Sampler.Sample sample =
          sampler.sample(0, Math.clamp((long) COARSE_DROPS_FOR_A_SITE * k, 1 << 14, 1 << 20));
      var coarse = WorkingSet.of(sample.points(), k, start.radius(), crew);
      Background<WorkingSet> fine = fetchFiner(sample, k, start.radius(), warm, sampler, effort);
      int racers = Math.max(1, effort.threads() / Math.ceilDiv(k, (int) Tune.of("per", SITES_FOR_A_THREAD)));
      crew.forEach(
          racers,
          racer -> {
            try (var own = new Crew((effort.threads() + racer) / racers)) {
              var random = new SplittableRandom(effort.seed() + racer);
              var venture = new Venture(problem, coarse, fine, referee, own, random);
              if (problem.siting() instanceof Siting.AtDrops) {
                venture.learn(start.sites());
              }
              if (warm) {
                new WarmStart(venture, sites(start, k)).run(referee.deadline());
              } else {
                FreshStart.run(venture, sites(start, k), problem.siting(), referee.deadline());
              }
            }
          });
    }
  }

  /// Starts to fetch as fine a net as there is time to use, if that is much finer than the first.
  private static @Nullable Background<WorkingSet> fetchFiner(
      Sampler.Sample first, int k, double radius, boolean warm, Sampler sampler, Effort effort) {
    double useful = CHEAP_NET + (double) FINE_DROPS_FOR_A_SITE * k;
    double affordable = Tune.of("rate", warm ? 500_000 : 150_000) * effort.threads() * effort.deadline().secondsLeft();
    int budget = (int) Math.min(useful, affordable);
    if (first.error() == 0 || budget < 2 * first.points().size()) {
      return null;
    }
    return new Background<>(
        () -> {
          try (var crew = new Crew(effort.threads())) {
            return WorkingSet.of(sampler.sample(0, budget).points(), k, radius, crew);
          }
        });
  }

  /// Exactly k sites: a spare one starts on top of another, from where it is free to go.
  private static double[][] sites(Layout start, int k) {
    double[][] given = Arrows.unpack(start.sites().embed());
    var sites = new double[k][];
    Arrays.setAll(sites, site -> given[site % given.length]);
    return sites;
  }
}
