package depot.bound;

import depot.bound.lattice.IndexedNet;
import depot.bound.lattice.SoftBallLp;
import depot.bound.volume.CalibratedProof;
import depot.geometry.Points;
import depot.search.Problem;
import depot.search.schedule.AsyncCall;
import depot.search.schedule.ParallelLoop;
import depot.search.schedule.Scheduler;
import depot.search.schedule.SoftBallSchedule;
import depot.search.workingset.NetRefiner;
import depot.search.workingset.NetSizes;
import depot.search.workingset.WorkingSet;

/// Raises the bound where drops fill a volume, in stages with ever more rows. Each fits weights by
/// a [SoftBallLp] and proves them by a [CalibratedProof].
record SolidVolumeSearch(
    Problem problem,
    NetRefiner<Points> nets,
    WorkingSet workingSet,
    BestCertificate best,
    SoftBallSchedule schedule,
    ParallelLoop loop) {
  /// Limits on the nodes of the lattice that chooses the rows. The last bounds the certificate, and
  /// the time that `depot verify` takes.
  private static final double FIRST_NODES_PER_SITE = 30;

  private static final double MIN_NODES = 2_000;
  private static final double MAX_NODES_PER_SITE = 3_000;
  private static final double MAX_NODES = 1_000_000;

  /// Limits on a stage's nodes, as multiples of those of the one before.
  private static final double MIN_GROWTH = 1.8;

  private static final double MAX_GROWTH = 16;

  /// The fine net is sized for this many times the nodes that the time affords, since a net may
  /// fill only half of its budget.
  private static final double NODES_MARGIN = 1.5;

  /// With more nodes for each drop of the net, too many nodes share a drop. A net fits the memory,
  /// so this keeps the matrix within it too.
  private static final double MAX_NODES_PER_DROP = 0.6;

  /// Returns early if more time would not help, or the drops turn out to be sparse.
  ///
  /// @param radius a guess at the radius that the weights will be fitted for
  void run(IndexedNet coarse, double radius) {
    int k = problem.k();
    double nodes = Math.max(MIN_NODES, FIRST_NODES_PER_SITE * k);
    double maxNodes = Math.max(nodes, Math.min(MAX_NODES, MAX_NODES_PER_SITE * k));
    double expectedNodes = Math.min(maxNodes, NODES_MARGIN * schedule.affordableNodes());
    AsyncCall<Points> outermost = workingSet.fetchOutermost(k, schedule.scheduler());
    nets.request(NetSizes.forLattice(expectedNodes), radius);
    SoftBallLp.Fit fit = fit(coarse, coarse, nodes, radius, schedule.fitRounds(true));
    if (!BoundMethod.areLight(fit.rows())) {
      return;
    }
    while (Math.min(maxNodes, schedule.affordableNodes()) >= MIN_GROWTH * nodes
        && !best.isGapClosed()) {
      prove(fit, false);
      Scheduler wait = schedule.netWait();
      var _ = nets.refine(wait);
      // The drops that audits have found lie on the faces of the data too.
      Points onFaces =
          wait.await(outermost).map(workingSet.added()::concat).orElseGet(workingSet::added);
      IndexedNet fine = IndexedNet.of(nets.current().concat(onFaces), loop);
      double supported = Math.min(maxNodes, MAX_NODES_PER_DROP * fine.drops().size());
      maxNodes = nets.isWaiting() ? maxNodes : supported;
      nodes =
          Math.min(supported, Math.clamp(schedule.affordableNodes(), nodes, MAX_GROWTH * nodes));
      fit = fit(fine, coarse, nodes, fit.radius(), schedule.fitRounds(false));
    }
    prove(fit, true);
  }

  private SoftBallLp.Fit fit(
      IndexedNet fine, IndexedNet coarse, double nodes, double radius, Scheduler rounds) {
    return schedule.timeFit(
        nodes, () -> SoftBallLp.fit(fine, coarse, problem.k(), nodes, radius, rounds, loop));
  }

  private void prove(SoftBallLp.Fit fit, boolean last) {
    new CalibratedProof(problem.space(), problem.k(), schedule.proof(last), loop)
        .prove(fit.rows(), fit.radius())
        .ifPresent(proved -> best.offer(fit.drops(), proved.rows(), proved.radius()));
  }
}
