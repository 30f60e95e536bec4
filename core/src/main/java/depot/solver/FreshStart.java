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

  private FreshStart() {}

  static void run(Venture venture, double[][] rough, Deadline deadline) {
    double[][] sites = rough;
    if (venture.awaitsFineNet()) {
      Deadline meanwhile = share(COARSE_SHARE, deadline).orWhen(venture::canRefine);
      sites = descent(venture, sites, meanwhile).runRoughly();
    }
    double relaxed =
        shareOfRelaxation(venture.known().dimension()) * (venture.isAnywhere() ? 1 : 0.6);
    double spare = deadline.secondsLeft() - LAST_AUDITS * venture.referee().auditSeconds();
    double seconds = Math.min(relaxed * deadline.secondsLeft(), spare);
    if (seconds > 0) {
      sites = new Relaxation(venture, sites).run(deadline.fromNow(seconds));
      sites = Arrows.unpack(venture.locate(sites).embed());
    } else {
      var _ = venture.refine(share(WAITING_SHARE, deadline));
    }
    descent(venture, sites, deadline).run(seconds > 0 ? Stride.LONGEST / 4 : Stride.LONGEST);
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
