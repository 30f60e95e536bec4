package depot.solver;

import depot.geometry.Points;
import depot.plan.Siting;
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

/// Searches on nets and the drops that audits add to them. It serves any space and any siting.
/// [FreshStart] and [WarmStart] choose its phases.
record NetMethod(
    Problem problem,
    Solution start,
    boolean warm,
    WorkingSet workingSet,
    Incumbent incumbent,
    SiteSchedule schedule)
    implements SiteMethod {
  /// Threads with fewer sites each would interfere, and do better as independent searches.
  private static final int MIN_SITES_PER_THREAD = 50;

  @Override
  public String name() {
    return "sites by cover search";
  }

  @Override
  public boolean improve(Scheduler span) {
    Scheduler scheduler = schedule.scheduler();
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
        return true;
      }
    }
    if (nets.refine(span)) {
      var shared =
          new SearchState.SharedState(problem, workingSet, nets, candidates, incumbent, schedule);
      int copies =
          Math.max(1, scheduler.threads() / Math.ceilDiv(problem.k(), MIN_SITES_PER_THREAD));
      span.runPortfolio(
          copies, (own, loop) -> search(new SearchState(shared, own, loop), start.sites()));
    }
    return true;
  }

  private void search(SearchState state, Points first) {
    if (state.problem().siting() instanceof Siting.AtDrops) {
      state.addPositions(first);
    }
    // A spare site starts on top of another, so moving it uncovers nothing.
    double[][] given = Vec.unpack(Vectors.of(first));
    var sites = new double[state.problem().k()][];
    Arrays.setAll(sites, site -> given[site % given.length]);
    if (warm) {
      new WarmStart(state, sites).run();
    } else {
      new FreshStart(state).run(sites);
    }
  }
}
