package depot.solver.state;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.search.Auditor;
import depot.search.Auditor.AuditFindings;
import depot.search.Solution;
import depot.search.schedule.AsyncCall;
import depot.search.schedule.SiteSchedule;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// The best solution that an audit has confirmed. Every audit of a search goes through here, and
/// each solution that beats all before it is reported. Lengths are chords. Safe to share between
/// threads.
public final class Incumbent implements AutoCloseable {
  /// An audit with a threshold under this share of the radius would bring most of a search's gain.
  private static final double LARGE_GAIN_RADII = 0.9;

  private record Audit(AsyncCall<AuditFindings> call, double threshold) {}

  private final Auditor auditor;
  private final SiteSchedule schedule;
  private final Consumer<Solution> better;
  private final Space space;
  private Solution best;
  private boolean closed;
  private volatile @Nullable Audit latest;
  private @Nullable Consumer<Solution> unaudited;

  public Incumbent(
      Solution start, Auditor auditor, SiteSchedule schedule, Consumer<Solution> better) {
    this.auditor = auditor;
    this.schedule = schedule;
    this.better = better;
    space = start.sites().space();
    best = start;
  }

  /// For a search whose result will be audited anyway. Its last sites may then go without an audit
  /// of their own, and with an estimate of their radius.
  public void reportUnauditedTo(Consumer<Solution> caller) {
    unaudited = caller;
  }

  public boolean takesUnaudited() {
    return unaudited != null;
  }

  /// Reports a search's last sites, if the caller takes such and they are likely to be the best.
  public synchronized void offerUnaudited(Solution estimate) {
    if (unaudited != null && estimate.radius() < best.radius()) {
      unaudited.accept(estimate);
      latest = null;
      closed = true;
    }
  }

  public synchronized double radius() {
    return space.toChord(best.radius());
  }

  /// See [Auditor#audit].
  public AsyncCall<AuditFindings> startAudit(Points sites, double threshold) {
    AsyncCall<AuditFindings> call =
        schedule.startAudit(
            sites.size(),
            () -> {
              AuditFindings findings = auditor.audit(sites, space.toDistance(threshold));
              offer(new Solution(sites, findings.radius()));
              return new AuditFindings(space.toChord(findings.radius()), findings.violators());
            });
    latest = new Audit(call, threshold);
    return call;
  }

  /// Call it when the search has ended. A short search audits its sites only near its end, so all
  /// of its work would be lost if a node that has just failed held that audit up.
  public void awaitAuditOfLargeGain() {
    Audit last = latest;
    if (last != null && !last.call().isDone() && last.threshold() < LARGE_GAIN_RADII * radius()) {
      var _ = schedule.overtime().await(last.call());
    }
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
