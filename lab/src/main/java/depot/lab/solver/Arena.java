package depot.lab.solver;

import depot.geometry.Points;
import depot.plan.cut.Cut;
import depot.plan.cut.Nets;
import depot.plan.survey.Drops;
import depot.search.Auditor;
import depot.search.Deadline;
import depot.search.Layout;
import depot.search.Problem;
import depot.search.Sampler;
import depot.search.schedule.Scheduler;
import depot.solver.FarthestFirst;
import depot.solver.RadiusSearch;
import depot.solver.Recentring;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/// The search for sites by itself, on drops in this process, set up as a planner sets it up.
final class Arena {
  /// On a cluster, a fine net takes about as long as so many audits.
  private static final int AUDITS_FOR_A_NET = 4;

  private final Problem problem;
  private final Sampler sampler;
  private final Auditor auditor;
  private final Layout start;

  /// @param lagMillis added to every audit, as a cluster would
  Arena(Drops drops, Problem problem, int lagMillis) {
    Deadline clock = Deadline.after(600, System::nanoTime);
    var cut = new Cut(drops, drops.pin(clock), clock, 600);
    var nets = new Nets(cut);
    int coarse = Sampler.coarseBudget(problem.k());
    Points net = nets.sample(0, coarse).points();
    Points sites =
        new Recentring(net, problem.siting()).improve(FarthestFirst.traverse(net, problem.k()));
    this.problem = problem;
    start = new Layout(sites, cut.audit(sites, 0).radius());
    sampler =
        (error, budget) -> {
          LockSupport.parkNanos(budget > coarse ? AUDITS_FOR_A_NET * 1_000_000L * lagMillis : 0);
          return nets.sample(error, budget);
        };
    auditor = new Lagging(cut, lagMillis);
  }

  private record Lagging(Auditor prompt, int lagMillis) implements Auditor {
    @Override
    public Findings audit(Points sites, double beyond) {
      LockSupport.parkNanos(1_000_000L * lagMillis);
      return prompt.audit(sites, beyond);
    }

    @Override
    public Points nearest(Points points, double within) {
      LockSupport.parkNanos(1_000_000L * lagMillis);
      return prompt.nearest(points, within);
    }
  }

  Layout start() {
    return start;
  }

  void search(Scheduler scheduler, Consumer<Layout> better) {
    RadiusSearch.improve(problem, start, false, sampler, auditor, scheduler, better);
  }
}
