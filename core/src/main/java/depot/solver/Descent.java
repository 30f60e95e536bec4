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

  /// The time kept for the last settling: so many audits, but at most this share of all.
  private final double AUDITS_IN_RESERVE = Tune.of("ra", 40);

  private final double GREATEST_RESERVE = Tune.of("rf", 0.4);

  /// Sites are settled once the true radius is within this share of the known one.
  private static final double TOLERANCE = 3e-4;

  /// Audits also fetch the drops this near the rim, which the next move would uncover.
  private static final double NEAR_THE_RIM = 0.995;

  private final Venture venture;
  private final Manner manner;
  private final Predicate<double[][]> allowed;
  private final Deadline deadline;
  private CoverSearch search;

  /// They cover the known drops within the radius.
  private double[][] sites;

  /// Where the next step starts: a step that failed narrowly has not worked in vain.
  private double[][] latest;

  private double radius;
  private boolean settled;
  private double settledAt;
  private double settlingSeconds;

  /// @param allowed the layouts that the descent may arrive at
  Descent(
      Venture venture,
      double[][] sites,
      Manner manner,
      Predicate<double[][]> allowed,
      Deadline deadline) {
    this.venture = venture;
    this.sites = sites;
    this.manner = manner;
    this.allowed = allowed;
    this.deadline = deadline;
    latest = sites;
    search = venture.newCoverSearch();
    radius = venture.radiusOf(sites);
  }

  /// Goes straight for a radius that is thought to be within reach.
  void goFor(double target) {
    var _ = coverAtLeast(target, radius);
  }

  /// Descends until the deadline, and returns the last sites that covered the known drops.
  double[][] run(double firstStep) {
    var stride = new Stride(firstStep, deadline.secondsLeft());
    while (!deadline.passed() && venture.referee().bestRadius() > 0) {
      double spare = deadline.secondsLeft() - reserveSeconds();
      boolean due = deadline.secondsElapsed() - settledAt >= WORK_FOR_A_SETTLING * settlingSeconds;
      if (venture.refine()) {
        stride = new Stride(startOnFineNet(), deadline.secondsLeft());
      } else if (!settled && (due || spare <= 0)) {
        settle(spare < reserveSeconds() ? TOLERANCE : Math.max(TOLERANCE, stride.length() / 2));
      } else {
        lower(stride, deadline.fromNow(spare > 0 ? spare : deadline.secondsLeft() / 3));
        Tune.log("%.2f %.5g step %.4f", deadline.secondsElapsed(), radius, stride.length());
      }
    }
    return sites;
  }

  private double reserveSeconds() {
    double wanted = Math.max(1.5 * settlingSeconds, AUDITS_IN_RESERVE * auditSeconds());
    return Math.min(wanted, GREATEST_RESERVE * secondsInAll());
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
    search = venture.newCoverSearch();
    latest = sites;
    radius = venture.radiusOf(sites);
    settlingSeconds = 0;
    return radius > 0 ? 1 - flattering / radius : 0;
  }

  private void lower(Stride stride, Deadline span) {
    double target = radius * (1 - stride.length());
    search.aim(latest, target);
    double overhead = span.secondsElapsed();
    Deadline attempt = span.fromNow(Math.min(span.secondsLeft(), stride.patienceSeconds(overhead)));
    boolean covered = search.run(manner, attempt);
    boolean hopeless = search.openBuckets() > sites.length && stride.length() > Stride.SHORT;
    boolean usable = !hopeless && allowed.test(search.sites());
    latest = usable ? search.sites() : sites;
    if (covered && usable) {
      stride.succeeded(attempt.secondsElapsed(), overhead);
      sites = latest;
      radius = Math.min(target, venture.radiusOf(sites));
      settled = false;
    } else {
      stride.failed();
    }
  }

  private void settle(double tolerance) {
    double from = deadline.secondsElapsed();
    settled = true;
    if (radius < venture.referee().bestRadius()) {
      boolean again = true;
      while (again && !deadline.passed()) {
        again = auditAndCover(tolerance);
      }
      settledAt = deadline.secondsElapsed();
      settlingSeconds = settledAt - from;
    }
  }

  /// Says whether the sites have moved, and so need another audit.
  private boolean auditAndCover(double tolerance) {
    double truth =
        venture.audit(sites, NEAR_THE_RIM * radius).map(Auditor.Findings::radius).orElse(radius);
    if (truth <= radius * (1 + tolerance) || venture.canRefine()) {
      radius = Math.max(radius, truth);
      return false;
    }
    // With few audits left, the radius meets the true one part of the way.
    double conceded = Math.min(0.5, Tune.of("yf", 1) * auditSeconds() / (deadline.secondsLeft() + 1e-9));
    return coverAtLeast(radius + conceded * (truth - radius), truth);
  }

  /// Covers the known drops at a radius, or at ever longer ones while that takes too long.
  ///
  /// @param standing the radius of the sites as they stand
  /// @return whether other sites did better than that
  private boolean coverAtLeast(double least, double standing) {
    latest = sites;
    double concession = Math.max(TOLERANCE * least, (standing - least) / 16);
    for (radius = least; radius < standing && !deadline.passed(); concession *= 2) {
      double patience = Math.max(10 * auditSeconds(), secondsInAll() / Stride.STEPS);
      search.aim(latest, radius);
      boolean covered =
          search.run(Manner.GENTLE, deadline.fromNow(Math.min(patience, deadline.secondsLeft() / 8)));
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
