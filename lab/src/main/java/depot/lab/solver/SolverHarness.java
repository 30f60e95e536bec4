package depot.lab.solver;

import depot.cut.Cut;
import depot.cut.NetFetcher;
import depot.geometry.Points;
import depot.query.DropSource;
import depot.search.Auditor;
import depot.search.Deadline;
import depot.search.NetSource;
import depot.search.Problem;
import depot.search.Solution;
import depot.search.schedule.Scheduler;
import depot.search.workingset.NetSizes;
import depot.search.workingset.WorkingSet;
import depot.solver.RadiusSearch;
import depot.solver.greedy.FarthestFirst;
import depot.solver.greedy.Recentring;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/// The search for sites by itself, on drops in this process, set up as a planner sets it up.
final class SolverHarness {
  /// On a cluster, a fine net takes about as long as this many audits.
  private static final int AUDITS_PER_NET = 4;

  private final Problem problem;
  private final NetSource sampler;
  private final Auditor auditor;
  private final Solution start;

  /// @param lagMillis added to every audit, as a cluster would
  SolverHarness(DropSource drops, Problem problem, int lagMillis) {
    Deadline clock = Deadline.after(600, System::nanoTime);
    var cut = new Cut(drops, drops.pin(clock), clock, 600);
    var nets = new NetFetcher(cut);
    int coarse = NetSizes.coarse(problem.k());
    Points net = nets.fetch(0, coarse).points();
    Points sites =
        new Recentring(net, problem.siting()).improve(FarthestFirst.traverse(net, problem.k()));
    this.problem = problem;
    start = new Solution(sites, cut.audit(sites, 0).radius());
    sampler =
        (error, budget) -> {
          LockSupport.parkNanos(budget > coarse ? AUDITS_PER_NET * 1_000_000L * lagMillis : 0);
          return nets.fetch(error, budget);
        };
    auditor = new Lagging(cut, lagMillis);
  }

  private record Lagging(Auditor delegate, int lagMillis) implements Auditor {
    @Override
    public AuditFindings audit(Points sites, double beyond) {
      LockSupport.parkNanos(1_000_000L * lagMillis);
      return delegate.audit(sites, beyond);
    }

    @Override
    public Points nearest(Points points, double within) {
      LockSupport.parkNanos(1_000_000L * lagMillis);
      return delegate.nearest(points, within);
    }
  }

  Solution start() {
    return start;
  }

  void search(Scheduler scheduler, Consumer<Solution> better) {
    RadiusSearch.improve(
        problem,
        start,
        false,
        new WorkingSet(problem.space(), sampler),
        auditor,
        scheduler,
        better);
  }
}
