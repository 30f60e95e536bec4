package depot.solver.state;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.search.Auditor;
import depot.search.Auditor.AuditFindings;
import depot.search.Solution;
import depot.search.schedule.AsyncCall;
import depot.search.schedule.SiteSchedule;
import java.util.function.Consumer;

/// The best solution that an audit has confirmed. Every audit of a search goes through here, and
/// each solution that beats all before it is reported. Lengths are chords. Safe to share between
/// threads.
public final class Incumbent implements AutoCloseable {
  private final Auditor auditor;
  private final SiteSchedule schedule;
  private final Consumer<Solution> better;
  private final Space space;
  private Solution best;
  private boolean closed;

  public Incumbent(
      Solution start, Auditor auditor, SiteSchedule schedule, Consumer<Solution> better) {
    this.auditor = auditor;
    this.schedule = schedule;
    this.better = better;
    space = start.sites().space();
    best = start;
  }

  public synchronized double radius() {
    return space.toChord(best.radius());
  }

  /// See [Auditor#audit].
  public AsyncCall<AuditFindings> startAudit(Points sites, double threshold) {
    return schedule.startAudit(
        sites.size(),
        () -> {
          AuditFindings findings = auditor.audit(sites, space.toDistance(threshold));
          offer(new Solution(sites, findings.radius()));
          return new AuditFindings(space.toChord(findings.radius()), findings.violators());
        });
  }

  /// See [Auditor#nearest].
  AsyncCall<Points> startNearest(Points points, double within) {
    return schedule.scheduler().start(() -> auditor.nearest(points, space.toDistance(within)));
  }

  private synchronized void offer(Solution solution) {
    if (!closed && solution.radius() < best.radius()) {
      best = solution;
      better.accept(solution);
    }
  }

  /// Audits that are still running will report nothing.
  @Override
  public synchronized void close() {
    closed = true;
  }
}
