package depot.search.schedule;

import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.DoublePredicate;
import java.util.function.Supplier;

/// The timing of one search for sites: what its audits cost, and what that leaves time for. Safe to
/// share between threads.
public final class SiteSchedule {
  /// An audit's work for a [WorkClock].
  private static final long OPERATIONS_PER_AUDITED_SITE = 40_000;

  /// Such an audit reads most drops, and would delay the summaries that a search waits for.
  private static final double SLOW_AUDIT_SECONDS = 0.2;

  /// A new net, and the end of annealing, must each leave time for this many audits.
  private static final int RESERVED_AUDITS = 5;

  /// The cells that one thread can use in one second. Four times the work can use twice as many: a
  /// finer net is slower to search, but needs fewer audits afterwards.
  private static final int CELLS_PER_THREAD_SECOND = 450_000;

  /// A finer net is requested only if it should arrive within this share of the time left.
  private static final double MAX_FETCH_SHARE = 0.4;

  /// The local phase of a warm start gets this share of the time, and at least this many seconds.
  private static final double WARM_SHARE = 0.3;

  private static final double MIN_WARM_SECONDS = 2;

  /// Audits run during only a small share of annealing, and back to back near its end.
  private static final double EARLY_AUDIT_SHARE = 0.1;

  private static final double CONTINUOUS_AUDITS_FROM = 0.75;

  /// Long enough for a query to pass over a failed node, but at most a share of the search.
  private static final double MAX_OVERTIME_SECONDS = 1;

  private static final double MAX_OVERTIME_SHARE = 0.5;

  private final Scheduler scheduler;
  private final double startSeconds;
  private double auditSeconds;
  private boolean auditTimed;

  public SiteSchedule(Scheduler scheduler) {
    this.scheduler = scheduler;
    this.startSeconds = scheduler.secondsElapsed();
  }

  /// The whole span of the search.
  public Scheduler scheduler() {
    return scheduler;
  }

  /// How long, from now, a search that has ended may wait for an audit that it cannot do without.
  public Scheduler overtime() {
    double searched = scheduler.secondsElapsed() - startSeconds;
    return scheduler.forSeconds(Math.min(MAX_OVERTIME_SECONDS, MAX_OVERTIME_SHARE * searched));
  }

  /// Starts an audit of this many sites in the background, and times it.
  public <T> AsyncCall<T> startAudit(int sites, Supplier<T> audit) {
    return scheduler.start(() -> {
      double start = scheduler.secondsElapsed();
      try {
        scheduler.countWork(OPERATIONS_PER_AUDITED_SITE * sites);
        return audit.get();
      } finally {
        recordAudit(scheduler.secondsElapsed() - start);
      }
    });
  }

  /// Takes the time of an earlier audit as its own, and says so, if audits are too slow to run one
  /// just to time it.
  ///
  /// @param optional whether the search could do without audits, so that a rough time is enough
  public boolean adoptIfSlow(double earlierAuditSeconds, boolean optional) {
    boolean adopted = optional || earlierAuditSeconds >= SLOW_AUDIT_SECONDS;
    if (adopted) {
      recordAudit(earlierAuditSeconds);
    }
    return adopted;
  }

  /// The size of the finest net that the time left can make use of.
  public double affordableCells() {
    return CELLS_PER_THREAD_SECOND * Math.sqrt(scheduler.threads() * scheduler.secondsLeft());
  }

  /// Starts to time the fetch of a net. After the fetch, the result says whether a net with some
  /// multiple of its cells would arrive in time.
  public DoublePredicate timeFetch() {
    Scheduler fetch = scheduler.share(1);
    // The square root, because much of a fetch's time does not depend on the size of its net.
    return growth ->
        fetch.secondsElapsed() * Math.sqrt(growth) < MAX_FETCH_SHARE * fetch.secondsLeft();
  }

  /// Whether a new net would leave time for the audits that must follow it.
  public boolean hasTimeForNewNet() {
    return scheduler.secondsLeft() > RESERVED_AUDITS * auditSeconds();
  }

  /// The span for the local phase of a warm start.
  public Scheduler warmPhase(Scheduler span) {
    double left = span.secondsLeft();
    return span.forSeconds(Math.min(left, Math.max(MIN_WARM_SECONDS, WARM_SHARE * left)));
  }

  /// Up to a share of a span for annealing, or empty if the audits that follow need all of it.
  public Optional<Scheduler> annealingPhase(Scheduler span, double share) {
    double left = span.secondsLeft();
    double seconds = Math.min(share * left, left - RESERVED_AUDITS * auditSeconds());
    return seconds > 0 ? Optional.of(span.forSeconds(seconds)) : Optional.empty();
  }

  /// Says whether to start another audit during annealing. The caller starts one after every yes.
  public BooleanSupplier annealingAudits(Scheduler span) {
    return new BooleanSupplier() {
      private double lastStart;

      @Override
      public boolean getAsBoolean() {
        double period =
            span.progress() < CONTINUOUS_AUDITS_FROM
                ? Math.min(auditSeconds() / EARLY_AUDIT_SHARE, span.secondsLeft() / RESERVED_AUDITS)
                : 0;
        double now = span.secondsElapsed();
        boolean due = now - lastStart >= period;
        lastStart = due ? now : lastStart;
        return due;
      }
    };
  }

  /// The moving average of the audits' times. Until the first is over, how long it has been
  /// running.
  synchronized double auditSeconds() {
    return auditTimed ? auditSeconds : scheduler.secondsElapsed() - startSeconds;
  }

  /// Whether an audit that starts now has a fair chance to end within a span.
  synchronized boolean auditFitsIn(Scheduler span) {
    return auditTimed && span.secondsLeft() > auditSeconds / 2;
  }

  private synchronized void recordAudit(double seconds) {
    auditSeconds = auditTimed ? (auditSeconds + seconds) / 2 : seconds;
    auditTimed = true;
  }
}
