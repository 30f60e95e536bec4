package depot.solver;

import depot.search.Deadline;
import depot.search.Siting;

/// Finds sites from a rough layout, with the methods that suit the shape of the drops.
///
/// On a map or any other surface, a [Descent] does best alone. Where drops fill a volume, a site
/// has too many neighbours to get far by itself, so a [Relaxation] moves all of them at once.
final class FreshStart {
  private static final double VOLUME = 2.6;

  private FreshStart() {}

  static void run(Venture venture, double[][] rough, Siting siting, Deadline deadline) {
    double[][] sites = rough;
    if (venture.awaitsFineNet()) {
      sites = descend(venture, sites, share(Tune.of("pre", 0.1), deadline).orWhen(venture::canRefine));
      var _ = venture.refine(share(Tune.of("wait", 0.3), deadline));
    }
    Tune.log("%.2f dimension %.2f net %d", deadline.secondsElapsed(), venture.known().dimension(), venture.known().netSize());
    if (venture.known().dimension() > Tune.of("dim", VOLUME)) {
      double relaxed = siting instanceof Siting.Anywhere ? Tune.of("share", 0.9) : Tune.of("dshare", 0.5);
      sites = new Relaxation(venture, sites).run(share(relaxed, deadline));
      sites = Arrows.unpack(venture.locate(sites).embed());
    }
    descend(venture, sites, deadline);
  }

  private static double[][] descend(Venture venture, double[][] sites, Deadline deadline) {
    return new Descent(venture, sites, Manner.BOLD, _ -> true, deadline).run(Stride.LONGEST);
  }

  private static Deadline share(double share, Deadline deadline) {
    return deadline.fromNow(share * deadline.secondsLeft());
  }
}
