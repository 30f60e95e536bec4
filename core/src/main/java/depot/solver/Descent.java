package depot.solver;

import depot.search.Auditor;
import depot.search.Deadline;
import java.util.function.Predicate;

/// Lowers the radius step by step, each step a [CoverSearch] on the known drops.
///
/// The drops that a net leaves out make the true radius longer. So now and then, and before the
/// deadline, the descent *settles*: it has the sites audited, gently covers what the audit finds,
/// and repeats until an audit finds nothing that matters.
final class Descent {
  /// The descent goes on for so many times as long as it last took to settle.
  private static final double WORK_FOR_A_SETTLING = 6;

  /// The time kept for the last settling: so many audits, but seldom over half of the rest.
  private static final double AUDITS_IN_RESERVE = 40;

  /// With time for fewer audits than this, settling no longer insists on the radius.
  private static final int FEW_AUDITS = 25;

  /// Sites are settled once the true radius is within this share of the known one.
  private static final double TOLERANCE = 3e-4;

  /// Audits also fetch the drops this near the rim, which the next move would uncover.
  private static final double NEAR_THE_RIM = 0.995;

  private final Venture venture;
  private final Manner manner;
  private final Concessions concessions;
  private final Predicate<double[][]> allowed;
  private final Deadline deadline;
  private CoverSearch search;

  /// They cover the known drops within the radius.
  private double[][] sites;

  /// Where the next step starts: a step that failed narrowly has not worked in vain.
  private double[][] latest;

  private double radius;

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
    this.sites = sites;
    this.manner = manner;
    this.concessions = concessions;
    this.allowed = allowed;
    this.deadline = deadline;
    latest = sites;
    search = venture.newCoverSearch();
    radius = venture.radiusOf(sites);
  }

  /// Goes straight for a radius that is thought to be within reach, and settles there.
  void goFor(double target) {
    var _ = coverAtLeast(target, radius);
    settle(Stride.SHORT);
  }

  /// Descends until the deadline, and returns the last sites that covered the known drops.
  double[][] run(double firstStep) {
    var stride = new Stride(firstStep, deadline.secondsLeft());
    Deadline sinceSettling = deadline.fromNow(deadline.secondsLeft());
    while (!deadline.passed() && venture.referee().bestRadius() > 0) {
      double work = workSeconds(sinceSettling) - sinceSettling.secondsElapsed();
      if (venture.refine()) {
        stride = new Stride(startOnFineNet(), deadline.secondsLeft());
      } else if (work > 0 || settled || !venture.referee().couldAuditBy(deadline)) {
        lower(stride, deadline.fromNow(work > 0 ? work : deadline.secondsLeft() / 4));
      } else {
        // While steps are long, the next will undo any finer work.
        settle(Math.max(TOLERANCE, stride.length() / 3));
        sinceSettling = deadline.fromNow(deadline.secondsLeft());
      }
    }
    return sites;
  }

  /// How much of the time that the last settling left should go to descending before the next.
  private double workSeconds(Deadline sinceSettling) {
    double all = sinceSettling.secondsElapsed() + sinceSettling.secondsLeft();
    double wanted = Math.max(1.5 * settlingSeconds, AUDITS_IN_RESERVE * auditSeconds());
    double most = Math.clamp(3 * auditSeconds(), all / 2, all * 0.85);
    double spare = all - Math.min(wanted, most);
    double work = WORK_FOR_A_SETTLING * Math.max(settlingSeconds, 2 * auditSeconds());
    // Two settlings close together at the end would be one too many.
    return spare < 1.5 * work ? spare : work;
  }

  private double auditSeconds() {
    return venture.referee().auditSeconds();
  }

  private double secondsInAll() {
    return deadline.secondsElapsed() + deadline.secondsLeft();
  }

  /// Returns the share by which the coarse net flattered the sites.
  private double startOnFineNet() {
    double flattering = radius;
    settlingSeconds = 0;
    settled = false;
    search = venture.newCoverSearch();
    latest = sites;
    radius = venture.radiusOf(sites);
    return radius > 0 ? 1 - flattering / radius : 0;
  }

  private void lower(Stride stride, Deadline span) {
    double target = radius * (1 - stride.length());
    double from = span.secondsElapsed();
    search.aim(latest, target);
    double overhead = span.secondsElapsed() - from;
    Deadline attempt = span.fromNow(Math.min(span.secondsLeft(), stride.patienceSeconds(overhead)));
    boolean covered = search.run(manner, attempt);
    // A long step that leaves holes everywhere has only stirred the sites up.
    boolean hopeless = search.openBuckets() > sites.length && stride.length() > Stride.SHORT;
    boolean usable = !hopeless && allowed.test(search.sites());
    latest = usable ? search.sites() : sites;
    if (covered && usable) {
      stride.succeeded(attempt.secondsElapsed(), overhead);
      sites = latest;
      radius = Math.min(target, venture.radiusOf(sites));
      settled = false;
    } else if (!usable || !span.passed()) {
      stride.failed();
    }
  }

  private void settle(double tolerance) {
    double from = deadline.secondsElapsed();
    settled = true;
    boolean again = radius < venture.referee().bestRadius();
    while (again && !deadline.passed()) {
      again = auditAndCover(tolerance);
    }
    settlingSeconds = deadline.secondsElapsed() - from;
  }

  /// Says whether the sites have moved, and so need another audit.
  private boolean auditAndCover(double tolerance) {
    double truth =
        venture.audit(sites, NEAR_THE_RIM * radius).map(Auditor.Findings::radius).orElse(radius);
    if (truth <= radius * (1 + tolerance) || venture.canRefine()) {
      radius = Math.max(radius, truth);
      return false;
    }
    double auditsLeft = deadline.secondsLeft() / auditSeconds();
    double conceded = auditsLeft < FEW_AUDITS ? 1 / Math.max(2, auditsLeft) : 0;
    double gap = Math.min(truth - radius, concessions.widestGap() * radius);
    return coverAtLeast(radius + conceded * gap, truth);
  }

  /// Covers the known drops at a radius, or at ever longer ones while that takes too long.
  ///
  /// @param standing the radius of the sites as they stand
  /// @return whether other sites did better than that
  private boolean coverAtLeast(double least, double standing) {
    latest = sites;
    double concession =
        TOLERANCE * least + Math.min(concessions.afterFailure() * least, (standing - least) / 16);
    for (radius = least; 0 < radius && radius < standing && !deadline.passed(); concession *= 2) {
      double patience = Math.max(10 * auditSeconds(), secondsInAll() / Stride.STEPS);
      search.aim(latest, radius);
      double most = concessions.patience() * deadline.secondsLeft();
      boolean covered = search.run(Manner.GENTLE, deadline.fromNow(Math.min(patience, most)));
      boolean usable = allowed.test(search.sites());
      latest = usable ? search.sites() : sites;
      if (covered && usable) {
        sites = latest;
        return true;
      }
      radius += concession;
    }
    radius = standing;
    latest = sites;
    return false;
  }
}
