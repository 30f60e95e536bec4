package depot.solver;

import depot.search.Deadline;
import java.util.function.Predicate;

/// Lowers the radius step by step, each step a [CoverSearch] on the known drops.
///
/// The drops that a net leaves out make the true radius longer. So now and then, and before the
/// deadline, a [Settling] takes over.
final class Descent {
  /// The descent goes on for so many times as long as it last took to settle.
  private static final double WORK_FOR_A_SETTLING = 6;

  private final Venture venture;
  private final Manner manner;
  private final Predicate<double[][]> allowed;
  private final Deadline deadline;
  private final Settling settling;
  private CoverSearch search;
  private Fit fit;

  /// Where the next step starts: a step that failed narrowly has not worked in vain.
  private double[][] latest;

  /// Whether the sites have had their audits.
  private boolean settled;

  private double settlingSeconds;

  /// @param allowed the layouts that the descent may arrive at
  Descent(
      Venture venture,
      double[][] sites,
      Manner manner,
      Concessions concessions,
      Predicate<double[][]> allowed,
      Deadline deadline) {
    this.venture = venture;
    this.manner = manner;
    this.allowed = allowed;
    this.deadline = deadline;
    settling = new Settling(venture, concessions, allowed, deadline);
    search = venture.newCoverSearch();
    fit = new Fit(sites, venture.radiusOf(sites));
    latest = sites;
  }

  /// Goes straight for a radius that is thought to be within reach, and settles from there.
  ///
  /// @param hope a shorter one, towards which the sites are squeezed while there is time
  void goFor(double target, double hope) {
    fit = settling.cover(fit.sites(), target, fit.radius(), search);
    settle(Math.min(hope, fit.radius()), Settling.TOLERANCE, true);
  }

  /// Descends until the deadline with no audit, on a net that a finer one is about to replace.
  double[][] runRoughly() {
    var stride = new Stride(Stride.LONGEST, deadline.secondsLeft());
    while (!deadline.passed() && fit.radius() > 0) {
      lower(stride, deadline.fromNow(deadline.secondsLeft()));
    }
    return fit.sites();
  }

  /// Descends until the deadline, and returns the last sites that covered the known drops.
  double[][] run(double firstStep) {
    var stride = new Stride(firstStep, deadline.secondsLeft());
    Deadline sinceSettling = deadline.fromNow(deadline.secondsLeft());
    while (!deadline.passed() && venture.referee().bestRadius() > 0) {
      double spare = spareSeconds(sinceSettling);
      double turn = turnSeconds(sinceSettling);
      // Two settlings close together at the end would be one too many.
      boolean last = spare < 1.5 * turn;
      double work = (last ? spare : turn) - sinceSettling.secondsElapsed();
      double before = fit.radius();
      if (venture.refine()) {
        startOnFinerNet();
        stride = new Stride(shareRegained(before), deadline.secondsLeft());
      } else if (work > 0 || settled || !venture.referee().couldAuditBy(deadline)) {
        lower(stride, deadline.fromNow(work > 0 ? work : deadline.secondsLeft() / 4));
      } else {
        // While steps are long, the next will undo any finer work.
        settle(before, Math.max(Settling.TOLERANCE, stride.length() / 3), last);
        stride =
            new Stride(
                Math.max(stride.length(), shareRegained(before) / 2), deadline.secondsLeft());
        sinceSettling = deadline.fromNow(deadline.secondsLeft());
      }
    }
    return fit.sites();
  }

  /// Settling sets the descent back, so each turn is at least as long as all before it.
  private double turnSeconds(Deadline sinceSettling) {
    return Math.max(
        deadline.secondsElapsed() - sinceSettling.secondsElapsed(),
        WORK_FOR_A_SETTLING * Math.max(settlingSeconds, settling.leastSeconds()));
  }

  /// Of the time that the latest settling left, all but the last one's, which is seldom over half.
  private double spareSeconds(Deadline sinceSettling) {
    double all = sinceSettling.secondsElapsed() + sinceSettling.secondsLeft();
    double wanted = Math.max(1.5 * settlingSeconds, settling.secondsWanted());
    return all - Math.min(wanted, Math.clamp(3 * auditSeconds(), all / 2, all * 0.85));
  }

  private double auditSeconds() {
    return venture.referee().auditSeconds();
  }

  /// The share by which an earlier radius flattered the sites.
  private double shareRegained(double earlier) {
    return fit.radius() > 0 ? 1 - earlier / fit.radius() : 0;
  }

  private void startOnFinerNet() {
    settlingSeconds = 0;
    settled = false;
    search = venture.newCoverSearch();
    latest = fit.sites();
    fit = new Fit(latest, venture.radiusOf(latest));
  }

  private void lower(Stride stride, Deadline span) {
    double target = fit.radius() * (1 - stride.length());
    double from = span.secondsElapsed();
    search.aim(latest, target);
    double overhead = span.secondsElapsed() - from;
    Deadline attempt = span.fromNow(Math.min(span.secondsLeft(), stride.patienceSeconds(overhead)));
    boolean covered = search.run(manner, attempt);
    // A long step that leaves holes everywhere has only stirred the sites up.
    boolean hopeless = search.openBuckets() > latest.length && stride.length() > Stride.SHORT;
    boolean usable = !hopeless && allowed.test(search.sites());
    latest = usable ? search.sites() : fit.sites();
    if (covered && usable) {
      stride.succeeded(attempt.secondsElapsed(), overhead);
      fit = new Fit(latest, Math.min(target, venture.radiusOf(latest)));
      settled = false;
    } else if (!usable || !span.passed()) {
      stride.failed();
    }
  }

  private void settle(double hope, double tolerance, boolean last) {
    double from = deadline.secondsElapsed();
    fit = settling.run(fit, hope, search, tolerance, last);
    latest = fit.sites();
    settled = true;
    settlingSeconds = deadline.secondsElapsed() - from;
  }
}
