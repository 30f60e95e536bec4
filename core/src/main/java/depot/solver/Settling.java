package depot.solver;

import depot.search.Auditor;
import depot.search.Deadline;
import java.util.function.Predicate;

/// Takes sites from the radius that a net flatters them with to a true one. Each round has them
/// audited, and covers what the audit finds.
///
/// On a surface an [Easing] does most of that, in a few rounds. Otherwise, and wherever short moves
/// cannot do it, a gentle [CoverSearch] does, whose longer moves uncover drops for the next round.
final class Settling {
  /// Sites are settled once the true radius is within this share of the known one.
  static final double TOLERANCE = 3e-4;

  /// Audits also fetch the drops this near the rim, which the next move would uncover.
  private static final double NEAR_THE_RIM = 0.995;

  /// An easing moves every site, and needs to know every gap that this could open.
  private static final double NEAR_FOR_EASING = 0.97;

  /// With time for fewer audits than this, a cover search alone no longer insists on the radius.
  private static final int FEW_AUDITS = 25;

  /// The last settling has use for so many audits; or, with easing, for so many rounds and at least
  /// a share of all the time.
  private static final int AUDITS_TO_COVER = 40;

  private static final int ROUNDS_TO_EASE = 9;
  private static final double SHARE_TO_EASE = 0.2;

  /// With easing, a settling costs about so many audits, counting the way back down.
  private static final int LEAST_ROUNDS = 10;

  /// Each round of the last settling tries to win back this share of what has been conceded, until
  /// only so many rounds are left. In the very last, easing leaves no site strained.
  private static final double SQUEEZE = 0.3;

  private static final double CALM_ROUNDS = 4;
  private static final double STRICT_ROUNDS = 3;

  /// The share of the sites that easing may leave to a cover search, and of the time that this
  /// gets.
  private static final double JAMMED = 0.02;

  private static final double SHARE_TO_UNJAM = 0.01;

  private final Venture venture;
  private final Concessions concessions;
  private final Predicate<double[][]> allowed;
  private final Deadline deadline;
  private double easingSeconds;

  /// @param allowed the layouts that it may arrive at
  Settling(
      Venture venture, Concessions concessions, Predicate<double[][]> allowed, Deadline deadline) {
    this.venture = venture;
    this.concessions = concessions;
    this.allowed = allowed;
    this.deadline = deadline;
  }

  /// The time that a settling takes if all goes well.
  double leastSeconds() {
    return (venture.canEase() ? LEAST_ROUNDS : 2) * roundSeconds();
  }

  /// The time that the last settling can put to use.
  double secondsWanted() {
    return venture.canEase()
        ? Math.max(ROUNDS_TO_EASE * roundSeconds(), SHARE_TO_EASE * secondsInAll())
        : AUDITS_TO_COVER * auditSeconds();
  }

  /// @param hope the radius that the net promised
  /// @param last whether all the time that is left is for this
  Fit run(Fit start, double hope, CoverSearch search, double tolerance, boolean last) {
    Fit fit = start;
    while (!deadline.passed()
        && (fit.radius() < venture.referee().bestRadius() || (last && hasRoom(fit, hope)))) {
      double truth = audit(fit);
      boolean holds = truth <= fit.radius() * (1 + tolerance);
      boolean squeezing = last && hasRoom(fit, hope) && roundsLeft() > (holds ? 1 : CALM_ROUNDS);
      if (deadline.passed() || venture.canRefine() || (holds && !squeezing)) {
        return new Fit(fit.sites(), Math.max(fit.radius(), truth));
      }
      if (venture.canEase()) {
        double dip = squeezing ? SQUEEZE * (fit.radius() - hope) : 0;
        boolean strict = !last || roundsLeft() < STRICT_ROUNDS;
        fit = ease(new Fit(fit.sites(), fit.radius() - dip), search, strict);
      } else {
        Fit covered = cover(fit.sites(), conceded(fit.radius(), truth), truth, search);
        if (covered.radius() >= truth) {
          return covered;
        }
        fit = covered;
      }
    }
    return fit;
  }

  private boolean hasRoom(Fit fit, double hope) {
    return venture.canEase() && fit.radius() > hope * (1 + TOLERANCE);
  }

  private double audit(Fit fit) {
    double beyond = (venture.canEase() ? NEAR_FOR_EASING : NEAR_THE_RIM) * fit.radius();
    return venture.audit(fit.sites(), beyond).map(Auditor.Findings::radius).orElse(fit.radius());
  }

  /// @param strict whether to concede whatever it takes to leave no site strained
  private Fit ease(Fit wanted, CoverSearch search, boolean strict) {
    double from = deadline.secondsElapsed();
    int tolerated = strict ? 0 : (int) Math.ceil(JAMMED * wanted.sites().length);
    Fit fit = venture.ease(wanted, tolerated);
    double standing = venture.radiusOf(fit.sites());
    if (standing > fit.radius() * (1 + TOLERANCE)) {
      // Long moves open gaps among unknown drops, which need no audit to be closed.
      fit = venture.ease(cover(fit.sites(), fit.radius(), standing, search), tolerated);
    }
    easingSeconds = deadline.secondsElapsed() - from;
    return fit;
  }

  private double conceded(double radius, double truth) {
    double auditsLeft = deadline.secondsLeft() / auditSeconds();
    double share = auditsLeft < FEW_AUDITS ? 1 / Math.max(2, auditsLeft) : 0;
    return radius + share * Math.min(truth - radius, concessions.widestGap() * radius);
  }

  /// Covers the known drops at a radius, or at ever longer ones while that takes too long.
  ///
  /// @param standing the radius of the sites as they stand, which they keep if no others do better
  Fit cover(double[][] sites, double least, double standing, CoverSearch search) {
    double[][] latest = sites;
    double concession =
        TOLERANCE * least + Math.min(concessions.afterFailure() * least, (standing - least) / 16);
    for (double radius = least; 0 < radius && radius < standing && !deadline.passed(); ) {
      search.aim(latest, radius);
      boolean covered = search.run(Manner.GENTLE, deadline.fromNow(patienceSeconds()));
      boolean usable = allowed.test(search.sites());
      latest = usable ? search.sites() : sites;
      if (covered && usable) {
        return new Fit(latest, radius);
      }
      radius += concession;
      concession *= 2;
    }
    return new Fit(sites, standing);
  }

  private double patienceSeconds() {
    double wanted =
        venture.canEase()
            ? SHARE_TO_UNJAM * secondsInAll()
            : Math.max(10 * auditSeconds(), secondsInAll() / Stride.STEPS);
    return Math.min(wanted, concessions.patience() * deadline.secondsLeft());
  }

  private double roundsLeft() {
    return deadline.secondsLeft() / roundSeconds();
  }

  private double roundSeconds() {
    return auditSeconds() + easingSeconds;
  }

  private double auditSeconds() {
    return venture.referee().auditSeconds();
  }

  private double secondsInAll() {
    return deadline.secondsElapsed() + deadline.secondsLeft();
  }
}
