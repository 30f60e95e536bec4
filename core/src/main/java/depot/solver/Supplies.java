package depot.solver;

import depot.geometry.Points;
import depot.geometry.ZOrder;
import depot.search.Background;
import depot.search.Effort;
import depot.search.Problem;
import depot.search.Sampler;
import depot.search.Siting;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/// The points that all racers start from, indexed once.
///
/// @param fine as fine a net as there is time to use, on its way; null if that is not much finer
/// @param candidates null unless sites must be chosen among some
record Supplies(
    WorkingSet coarse, @Nullable Background<WorkingSet> fine, @Nullable WorkingSet candidates) {
  private static final int FINE_DROPS_FOR_A_DEPOT = 2_000;

  /// However few the sites, a net of this size is cheap and saves audits.
  private static final int CHEAP_NET = 200_000;

  /// The drops of a net that one thread has use for in a second. A warm start has use for more: it
  /// does little work, all of it at a fine scale, on a net that a planner usually remembers.
  private static final int FRESH_PACE = 150_000;

  private static final int WARM_PACE = 1_500_000;

  /// Empty if the deadline comes before the coarse net does.
  static Optional<Supplies> fetch(
      Problem problem, double radius, boolean warm, Sampler sampler, Effort effort) {
    var indexer = new Indexer(problem.k() + problem.fixed().size(), radius, effort.threads());
    double pace = warm ? WARM_PACE : FRESH_PACE;
    double affordable = pace * effort.threads() * effort.deadline().secondsLeft();
    double useful = CHEAP_NET + (double) FINE_DROPS_FOR_A_DEPOT * indexer.depots();
    int budget = (int) Math.min(useful, affordable);
    return new Background<>(() -> fetch(problem.siting(), sampler, budget, indexer))
        .await(effort.deadline());
  }

  private static Supplies fetch(Siting siting, Sampler sampler, int budget, Indexer indexer) {
    Sampler.Sample coarse = sampler.sample(0, Sampler.coarseBudget(indexer.depots()));
    Background<WorkingSet> fine = null;
    if (coarse.error() > 0 && budget >= 2 * coarse.points().size()) {
      fine = new Background<>(() -> indexer.index(sampler.sample(0, budget).points()));
    }
    WorkingSet candidates = null;
    if (siting instanceof Siting.Among among) {
      candidates = indexer.index(among.candidates().select(ZOrder.of(among.candidates())));
    }
    return new Supplies(indexer.index(coarse.points()), fine, candidates);
  }

  private record Indexer(int depots, double radius, int threads) {
    WorkingSet index(Points sorted) {
      try (var crew = new Crew(threads)) {
        return WorkingSet.of(sorted, depots, radius, crew);
      }
    }
  }
}
