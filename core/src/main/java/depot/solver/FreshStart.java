package depot.solver;

import depot.search.Deadline;

/// Finds sites from a rough layout, with the methods that suit the shape of the drops.
///
/// Where drops are patchy, as on a map, what counts is which site takes which patch, and a
/// [Descent] does best alone. The more solidly they fill an area or a volume, the more each site is
/// hemmed in by its neighbours, and the more of the time goes first to a [Relaxation], which moves
/// them all at once.
final class FreshStart {
  /// A descent's work on the coarse net is soon undone by the fine one, and slows its coming. So
  /// after a share of the time, the search waits for it, for another share at most.
  private static final double COARSE_SHARE = 0.1;

  private static final double WAITING_SHARE = 0.3;

  /// A relaxation leaves time for so many audits.
  private static final int LAST_AUDITS = 5;

  /// The first step of a descent from sites that have been worked on.
  private static final double SHORTER = Stride.LONGEST / 4;

  /// For sites at drops: the share of a relaxation in which they move freely. Without a relaxation,
  /// the shares of the time for a first descent, and for finding where better drops would be.
  private static final double FREE_SHARE = 0.55;

  private static final double ROUGH_SHARE = 0.4;
  private static final double FREEING_SHARE = 0.1;
  private static final int FREEING_SWEEPS = 20;

  private FreshStart() {}

  static void run(Venture venture, double[][] rough, Deadline deadline) {
    double[][] sites = rough;
    if (venture.awaitsFineNet()) {
      Deadline meanwhile = share(COARSE_SHARE, deadline).orWhen(venture::canRefine);
      sites = descent(venture, sites, meanwhile).runRoughly();
    }
    boolean amongCandidates = !venture.isAnywhere() && !venture.isAtDrops();
    double relaxed = shareOfRelaxation(venture.known().dimension()) * (amongCandidates ? 0.6 : 1);
    double spare = deadline.secondsLeft() - LAST_AUDITS * venture.referee().auditSeconds();
    double seconds = Math.min(relaxed * deadline.secondsLeft(), spare);
    if (seconds > 0) {
      descent(venture, relax(venture, sites, deadline.fromNow(seconds)), deadline).run(SHORTER);
      return;
    }
    var _ = venture.refine(share(WAITING_SHARE, deadline));
    if (venture.isAtDrops()) {
      sites = descent(venture, sites, share(ROUGH_SHARE, deadline)).run(Stride.LONGEST);
      venture.learnAround(freed(venture, sites, share(FREEING_SHARE, deadline)));
    }
    descent(venture, sites, deadline).run(venture.isAtDrops() ? SHORTER : Stride.LONGEST);
  }

  /// Sites that must be drops first move freely, and then from drop to drop.
  private static double[][] relax(Venture venture, double[][] rough, Deadline span) {
    Deadline freely = share(venture.isAtDrops() ? FREE_SHARE : 1, span);
    double[][] sites = new Relaxation(venture, venture.newHeavyBall(rough)).run(freely);
    if (venture.isAtDrops()) {
      venture.learnAround(sites);
    }
    sites = Arrows.unpack(venture.locate(sites).embed());
    return venture.isAtDrops() && !span.passed()
        ? new Relaxation(venture, venture.newConditionalModes(sites)).run(share(1, span))
        : sites;
  }

  /// Where sites would go, by short moves, if they need not be drops.
  private static double[][] freed(Venture venture, double[][] sites, Deadline span) {
    HeavyBall ball = venture.newHeavyBall(sites);
    for (double done = 0; done < 1; done = Math.max(done + 1.0 / FREEING_SWEEPS, span.fraction())) {
      ball.sweep(venture.known(), ball.bandAt((1 + done) / 2), span);
    }
    return ball.sites();
  }

  /// From races on even and clumpy drops in two to four dimensions.
  private static double shareOfRelaxation(double dimension) {
    return dimension < 1.92 ? 0 : Math.min(0.85, 0.55 * (dimension - 1.45));
  }

  private static Descent descent(Venture venture, double[][] sites, Deadline deadline) {
    return new Descent(venture, sites, Manner.BOLD, Concessions.READY, _ -> true, deadline);
  }

  private static Deadline share(double share, Deadline deadline) {
    return deadline.fromNow(share * deadline.secondsLeft());
  }
}
