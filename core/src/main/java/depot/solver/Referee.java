package depot.solver;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.search.Auditor;
import depot.search.Deadline;
import depot.search.Layout;
import depot.search.schedule.AsyncCall;
import depot.search.schedule.Scheduler;
import java.util.function.Consumer;

/// Has sites audited, reports each layout that beats all before it, and keeps track of what audits
/// cost. Its lengths are chords. Safe to share between threads.
final class Referee implements AutoCloseable {
  private static final long OPERATIONS_PER_AUDITED_SITE = 40_000;

  private final Scheduler scheduler;
  private final Auditor auditor;
  private final Deadline deadline;
  private final Consumer<Layout> better;
  private final Space space;
  private final double madeAt;
  private Layout best;
  private double auditSeconds;
  private boolean timed;
  private boolean closed;

  Referee(Layout start, Auditor auditor, Scheduler scheduler, Consumer<Layout> better) {
    this.scheduler = scheduler;
    this.auditor = auditor;
    this.deadline = scheduler.deadline();
    this.better = better;
    space = start.sites().space();
    best = start;
    madeAt = deadline.secondsElapsed();
  }

  synchronized double bestRadius() {
    return space.toChord(best.radius());
  }

  /// How long audits have lately taken; until the first is over, how long that has been under way.
  synchronized double auditSeconds() {
    return timed ? auditSeconds : deadline.secondsElapsed() - madeAt;
  }

  /// Whether audits are known to be quick enough that one begun now may well end in time.
  synchronized boolean couldAuditBy(Deadline end) {
    return timed && end.secondsLeft() > auditSeconds / 2;
  }

  /// @param beyond see [Auditor#audit]
  AsyncCall<Auditor.Findings> startAudit(Points sites, double beyond) {
    return scheduler.start(() -> audit(sites, beyond));
  }

  /// See [Auditor#nearest].
  AsyncCall<Points> startNearest(Points points, double within) {
    return scheduler.start(() -> auditor.nearest(points, space.toDistance(within)));
  }

  private Auditor.Findings audit(Points sites, double beyond) {
    double from = deadline.secondsElapsed();
    try {
      scheduler.countWork(OPERATIONS_PER_AUDITED_SITE * sites.size());
      Auditor.Findings findings = auditor.audit(sites, space.toDistance(beyond));
      record(new Layout(sites, findings.radius()));
      return new Auditor.Findings(space.toChord(findings.radius()), findings.worst());
    } finally {
      time(deadline.secondsElapsed() - from);
    }
  }

  private synchronized void time(double seconds) {
    auditSeconds = timed ? (auditSeconds + seconds) / 2 : seconds;
    timed = true;
  }

  private synchronized void record(Layout layout) {
    if (!closed && layout.radius() < best.radius()) {
      best = layout;
      better.accept(layout);
    }
  }

  /// Audits that are still under way will report nothing.
  @Override
  public synchronized void close() {
    closed = true;
  }
}
