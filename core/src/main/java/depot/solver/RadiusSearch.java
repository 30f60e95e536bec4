package depot.solver;

import depot.search.Auditor;
import depot.search.Layout;
import depot.search.Problem;
import depot.search.Sampler;
import depot.search.Siting;
import depot.search.schedule.Scheduler;
import java.util.Arrays;
import java.util.function.Consumer;

/// The anytime search for sites with a smaller radius.
///
/// It works on a net of the drops, and trusts nothing but audits: they say what a layout is worth,
/// and bring the drops that the net lacks. [FreshStart] and [WarmStart] tell the rest.
public final class RadiusSearch {
  /// Threads with fewer sites each would get in each other's way, and do better to race.
  private static final int SITES_FOR_A_THREAD = 50;

  private RadiusSearch() {}

  /// Searches until the deadline, and reports each audited layout that beats all before it.
  ///
  /// @param warm whether `start` is an earlier plan's layout, whose sites should not move without
  ///   need: then a layout must also pay for its moves, as [Thrift] reckons them
  public static void improve(
      Problem problem,
      Layout start,
      boolean warm,
      Sampler sampler,
      Auditor auditor,
      Scheduler scheduler,
      Consumer<Layout> better) {
    Consumer<Layout> worthwhile = warm ? new Thrift(start, better) : better;
    try (var referee = new Referee(start, auditor, scheduler, worthwhile)) {
      if (start.radius() == 0) {
        return;
      }
      if (!warm) {
        // Only to learn what an audit costs. If audits fail, the next will say so.
        var _ = referee.startAudit(start.sites(), referee.bestRadius());
      }
      int racers = Math.max(1, scheduler.threads() / Math.ceilDiv(problem.k(), SITES_FOR_A_THREAD));
      Supplies.fetch(problem, start.radius(), warm, sampler, scheduler)
          .ifPresent(supplies ->
              scheduler.runPortfolio(
                  racers,
                  (own, loop) ->
                      race(
                          new Venture(problem, supplies, referee, loop, loop.random()),
                          problem,
                          start,
                          warm)));
    }
  }

  private static void race(Venture venture, Problem problem, Layout start, boolean warm) {
    if (problem.siting() instanceof Siting.AtDrops) {
      venture.learn(start.sites());
    }
    // A spare site starts on top of another, from where it is free to go.
    double[][] given = Arrows.unpack(start.sites().embed());
    var sites = new double[problem.k()][];
    Arrays.setAll(sites, site -> given[site % given.length]);
    if (warm) {
      new WarmStart(venture, sites).run(venture.deadline());
    } else {
      FreshStart.run(venture, sites, venture.deadline());
    }
  }
}
