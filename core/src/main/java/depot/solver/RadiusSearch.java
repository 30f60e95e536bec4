package depot.solver;

import depot.geometry.Points;
import depot.plan.Siting;
import depot.search.Auditor;
import depot.search.Problem;
import depot.search.Solution;
import depot.search.schedule.Scheduler;
import depot.search.schedule.SiteSchedule;
import depot.search.workingset.NetRefiner;
import depot.search.workingset.WorkingSet;
import depot.solver.index.BucketIndex;
import depot.solver.state.Incumbent;
import depot.solver.state.SearchState;
import depot.spatial.Vec;
import depot.spatial.Vectors;
import depot.spatial.ZOrder;
import java.util.Arrays;
import java.util.function.Consumer;

/// The anytime search for sites with a smaller radius.
///
/// It works on a [WorkingSet], and trusts nothing but audits: they give the radius of some sites,
/// and the drops that the working set lacks. [FreshStart] and [WarmStart] choose the methods.
public final class RadiusSearch {
  /// Threads with fewer sites each would interfere, and do better as independent searches.
  private static final int MIN_SITES_PER_THREAD = 50;

  private RadiusSearch() {}

  /// Searches until the time is over, and reports each audited solution that beats all before it.
  ///
  /// @param warm whether `start` has an earlier plan's sites, which should not move without need. A
  ///   solution must then also beat its [MovePenalty].
  public static void improve(
      Problem problem,
      Solution start,
      boolean warm,
      WorkingSet workingSet,
      Auditor auditor,
      Scheduler scheduler,
      Consumer<Solution> better) {
    if (start.radius() == 0) {
      return;
    }
    var schedule = new SiteSchedule(scheduler);
    try (var incumbent =
        new Incumbent(start, auditor, schedule, warm ? new MovePenalty(start, better) : better)) {
      if (!warm) {
        // Only to time an audit. If audits fail, the next one will report it.
        var _ = incumbent.startAudit(start.sites(), incumbent.radius());
      }
      int depots = problem.k() + problem.fixed().size();
      NetRefiner.NetIndexer<BucketIndex> indexer =
          (net, radius) -> scheduler.compute(loop -> BucketIndex.of(net, depots, radius, loop));
      var nets = NetRefiner.forSites(workingSet, problem, start.radius(), warm, schedule, indexer);
      BucketIndex candidates = null;
      if (problem.siting() instanceof Siting.Among among) {
        Points points = among.candidates();
        candidates =
            scheduler
                .await(
                    scheduler.start(
                        () -> indexer.index(points.select(ZOrder.of(points)), start.radius())))
                .orElse(null);
        if (candidates == null) {
          return;
        }
      }
      if (nets.refine(scheduler)) {
        var shared =
            new SearchState.SharedState(problem, workingSet, nets, candidates, incumbent, schedule);
        int copies =
            Math.max(1, scheduler.threads() / Math.ceilDiv(problem.k(), MIN_SITES_PER_THREAD));
        scheduler.runPortfolio(
            copies, (own, loop) -> search(new SearchState(shared, own, loop), start.sites(), warm));
      }
    }
  }

  private static void search(SearchState state, Points start, boolean warm) {
    if (state.problem().siting() instanceof Siting.AtDrops) {
      state.addPositions(start);
    }
    // A spare site starts on top of another, so moving it uncovers nothing.
    double[][] given = Vec.unpack(Vectors.of(start));
    var sites = new double[state.problem().k()][];
    Arrays.setAll(sites, site -> given[site % given.length]);
    if (warm) {
      new WarmStart(state, sites).run();
    } else {
      new FreshStart(state).run(sites);
    }
  }
}
