package depot.solver;

import depot.search.Auditor;
import depot.search.Effort;
import depot.search.Layout;
import depot.search.Problem;
import depot.search.Sampler;
import java.util.function.Consumer;

/// The anytime search for sites with a smaller radius.
public final class RadiusSearch {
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
    try (var crew = new Crew(effort.threads())) {
      var deadline = effort.deadline();
      var referee = new Referee(start, auditor, deadline, better);
      var supply =
          new Supply(sampler, start, problem.k(), deadline.secondsLeft() * effort.threads(), crew);
      double[][] given = Arrows.unpack(start.sites().embed());
      var sites = new double[problem.k()][];
      java.util.Arrays.setAll(sites, site -> given[site % given.length]);
      new Descent(
              problem,
              sites,
              referee,
              supply,
              crew,
              new java.util.SplittableRandom(effort.seed()),
              deadline)
          .run();
    }
  }
}
