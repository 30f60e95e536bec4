package depot.solver;

import depot.plan.Siting;
import depot.search.schedule.Scheduler;
import depot.search.schedule.StepSize;
import depot.solver.anneal.Annealing;
import depot.solver.anneal.HeavyBall;
import depot.solver.anneal.IteratedConditionalModes;
import depot.solver.repair.DescentPolicy;
import depot.solver.state.SearchState;
import depot.spatial.Vec;
import depot.spatial.Vectors;
import java.util.Optional;

/// Improves greedy sites, with the methods that suit the dimension of the drops.
///
/// Where drops are patchy, as on a map, what counts is which site takes which patch, and a
/// [RadiusDescent] does best alone. The more solidly they fill an area or a volume, the more each
/// site is constrained by its neighbours, and the more of the time goes first to [Annealing], which
/// moves them all at once.
final class FreshStart {
  /// Work on the coarse net is soon undone by the fine one, and slows its fetch. So the search uses
  /// the coarse net for one share of the time, and then waits for the fine one for at most another.
  private static final double COARSE_NET_SHARE = 0.1;

  private static final double NET_WAIT_SHARE = 0.3;

  /// The first step of a descent from sites that are already good.
  private static final double LATE_FIRST_STEP = StepSize.MAX / 4;

  /// Annealing's share of the time rises linearly with the dimension of the drops. The line was
  /// fitted to trials on even and clustered drops in two to four dimensions: see
  /// journal/decisions/shapes.md.
  private static final double MIN_DIMENSION_TO_ANNEAL = 1.92;

  private static final double ANNEALING_SHARE_PER_DIMENSION = 0.55;
  private static final double ANNEALING_LINE_ORIGIN = 1.45;
  private static final double MAX_ANNEALING_SHARE = 0.85;

  /// Annealing ignores the candidates, so it gets less time when there are some.
  private static final double ANNEALING_FACTOR_AMONG_CANDIDATES = 0.6;

  /// For sites at drops: the share of annealing in which they may stand anywhere.
  private static final double UNRESTRICTED_SHARE = 0.55;

  /// For sites at drops without annealing: the shares of the time for a first descent, and for
  /// finding where better drops would be, which takes at most this many sweeps.
  private static final double FIRST_DESCENT_SHARE = 0.4;

  private static final double LOOKAHEAD_SHARE = 0.1;
  private static final int LOOKAHEAD_SWEEPS = 20;

  private final SearchState state;
  private final boolean atDrops;

  FreshStart(SearchState state) {
    this.state = state;
    this.atDrops = state.problem().siting() instanceof Siting.AtDrops;
  }

  void run(double[][] start) {
    Scheduler span = state.scheduler();
    double[][] sites = start;
    if (state.isWaitingForNet()) {
      sites =
          descent(sites, span.share(COARSE_NET_SHARE).until(state::canRefine)).runWithoutAudits();
    }
    Optional<Scheduler> annealing = state.schedule().annealingPhase(span, annealingShare());
    if (annealing.isPresent()) {
      descent(anneal(sites, annealing.get()), span).run(LATE_FIRST_STEP);
      return;
    }
    var _ = state.refine(span.share(NET_WAIT_SHARE));
    if (atDrops) {
      sites = descent(sites, span.share(FIRST_DESCENT_SHARE)).run(StepSize.MAX);
      state.addDropsNear(unrestrictedPositions(sites, span.share(LOOKAHEAD_SHARE)));
    }
    descent(sites, span).run(atDrops ? LATE_FIRST_STEP : StepSize.MAX);
  }

  private double annealingShare() {
    double dimension = state.drops().dimension();
    if (dimension < MIN_DIMENSION_TO_ANNEAL) {
      return 0;
    }
    double share =
        Math.min(
            MAX_ANNEALING_SHARE,
            ANNEALING_SHARE_PER_DIMENSION * (dimension - ANNEALING_LINE_ORIGIN));
    return state.problem().siting() instanceof Siting.Among
        ? share * ANNEALING_FACTOR_AMONG_CANDIDATES
        : share;
  }

  /// Sites that must be drops first move freely, and then from drop to drop.
  private double[][] anneal(double[][] start, Scheduler span) {
    Scheduler unrestricted = span.share(atDrops ? UNRESTRICTED_SHARE : 1);
    double[][] sites = Annealing.run(state, heavyBall(start), unrestricted);
    if (atDrops) {
      state.addDropsNear(sites);
    }
    sites = Vec.unpack(Vectors.of(state.locate(sites)));
    if (!atDrops || span.isOver()) {
      return sites;
    }
    var modes =
        new IteratedConditionalModes(
            state.withFixed(sites),
            sites.length,
            state.radiusOf(sites),
            state.loop(),
            state.loop().random());
    return Annealing.run(state, modes, span.share(1));
  }

  /// Where sites would go, by short moves, if they need not be drops.
  private double[][] unrestrictedPositions(double[][] sites, Scheduler span) {
    HeavyBall ball = heavyBall(sites);
    for (double done = 0;
        done < 1;
        done = Math.max(done + 1.0 / LOOKAHEAD_SWEEPS, span.progress())) {
      ball.sweep(state.drops(), ball.bandAt((1 + done) / 2), span::isOver);
    }
    return ball.sites();
  }

  private HeavyBall heavyBall(double[][] sites) {
    return new HeavyBall(
        state.withFixed(sites),
        sites.length,
        state.radiusOf(sites),
        state.loop(),
        state.loop().random());
  }

  private RadiusDescent descent(double[][] sites, Scheduler span) {
    return new RadiusDescent(state, sites, DescentPolicy.FRESH, span);
  }
}
