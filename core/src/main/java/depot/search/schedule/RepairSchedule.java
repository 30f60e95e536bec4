package depot.search.schedule;

import java.util.function.Supplier;

/// The timing of constraint generation, whose rounds are each an audit and a repair. There is one
/// for each method of repair.
public abstract sealed class RepairSchedule {
  final SiteSchedule sites;
  final Scheduler span;

  private RepairSchedule(SiteSchedule sites, Scheduler span) {
    this.sites = sites;
    this.span = span;
  }

  public boolean isOver() {
    return span.isOver();
  }

  /// The span of one attempt of a cover search.
  ///
  /// @param maxShare of the time that is left
  public Scheduler coverAttempt(double maxShare) {
    return span.forSeconds(Math.min(coverSeconds(), maxShare * span.secondsLeft()));
  }

  /// The time that constraint generation takes if all goes well.
  abstract double minSeconds();

  /// The time that the last constraint generation can put to use.
  abstract double usefulSeconds();

  abstract double coverSeconds();

  double totalSeconds() {
    return span.secondsElapsed() + span.secondsLeft();
  }

  /// For repair by a cover search alone, which needs many rounds.
  public static final class ForCoverSearch extends RepairSchedule {
    private static final int MIN_AUDITS = 2;
    private static final int USEFUL_AUDITS = 40;
    private static final int AUDITS_PER_ATTEMPT = 10;

    /// With time for fewer audits than this, each round raises the radius.
    private static final int MIN_AUDITS_TO_HOLD_RADIUS = 25;

    public ForCoverSearch(SiteSchedule sites, Scheduler span) {
      super(sites, span);
    }

    /// What share of the gap between the audited radius and the wanted one this round gives up.
    public double shareToConcede() {
      double auditsLeft = span.secondsLeft() / sites.auditSeconds();
      return auditsLeft < MIN_AUDITS_TO_HOLD_RADIUS ? 1 / Math.max(2, auditsLeft) : 0;
    }

    @Override
    double minSeconds() {
      return MIN_AUDITS * sites.auditSeconds();
    }

    @Override
    double usefulSeconds() {
      return USEFUL_AUDITS * sites.auditSeconds();
    }

    @Override
    double coverSeconds() {
      return Math.max(
          AUDITS_PER_ATTEMPT * sites.auditSeconds(), totalSeconds() / StepSize.TARGET_STEPS);
    }
  }

  /// For repair by projection, which needs few rounds and uses any others to lower the radius
  /// again.
  public static final class ForProjection extends RepairSchedule {
    /// This includes the descent's time to regain what constraint generation gave up.
    private static final int MIN_ROUNDS = 10;

    private static final int USEFUL_ROUNDS = 9;
    private static final double USEFUL_SHARE = 0.2;
    private static final double COVER_SHARE = 0.01;

    /// Sites that still violate constraints are tightened only with this many rounds left.
    private static final double MIN_ROUNDS_TO_TIGHTEN = 4;

    /// With fewer rounds left than this, a repair must leave no violation.
    private static final double MIN_ROUNDS_TO_DEFER = 3;

    private double repairSeconds;

    public ForProjection(SiteSchedule sites, Scheduler span) {
      super(sites, span);
    }

    /// @param converged whether the latest audit confirmed the radius
    public boolean hasTimeToTighten(boolean converged) {
      return roundsLeft() > (converged ? 1 : MIN_ROUNDS_TO_TIGHTEN);
    }

    /// Whether a repair may leave some violations to later rounds.
    public boolean hasTimeToDefer() {
      return roundsLeft() >= MIN_ROUNDS_TO_DEFER;
    }

    /// Runs a repair, and times it.
    public <T> T time(Supplier<T> repair) {
      double start = span.secondsElapsed();
      T result = repair.get();
      repairSeconds = span.secondsElapsed() - start;
      return result;
    }

    @Override
    double minSeconds() {
      return MIN_ROUNDS * roundSeconds();
    }

    @Override
    double usefulSeconds() {
      return Math.max(USEFUL_ROUNDS * roundSeconds(), USEFUL_SHARE * totalSeconds());
    }

    @Override
    double coverSeconds() {
      return COVER_SHARE * totalSeconds();
    }

    private double roundsLeft() {
      return span.secondsLeft() / roundSeconds();
    }

    private double roundSeconds() {
      return sites.auditSeconds() + repairSeconds;
    }
  }
}
