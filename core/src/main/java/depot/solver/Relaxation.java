package depot.solver;

import depot.search.Auditor;
import depot.search.Deadline;
import depot.search.schedule.AsyncCall;
import org.jspecify.annotations.Nullable;

/// Anneals all sites together with an [Annealer] whose band narrows over the time allowed, while
/// audits in the background add the drops that the net lacks.
final class Relaxation {
  /// Until this share of the time, audits are kept to a small share of it.
  private static final double ENDGAME = 0.75;

  private static final double EARLY_AUDIT_SHARE = 0.1;

  private final Venture venture;
  private final Annealer annealer;
  private @Nullable AsyncCall<Auditor.Findings> audit;
  private double auditedAt;

  Relaxation(Venture venture, Annealer annealer) {
    this.venture = venture;
    this.annealer = annealer;
  }

  double[][] run(Deadline span) {
    while (!span.passed()) {
      var _ = venture.refine();
      double band = annealer.bandAt(span.fraction());
      annealer.sweep(venture.known(), band, span);
      if (audit != null && audit.isDone()) {
        venture.scheduler().await(audit).ifPresent(findings -> venture.learn(findings.worst()));
        audit = null;
      }
      if (audit == null && span.secondsElapsed() - auditedAt >= pauseSeconds(span)) {
        auditedAt = span.secondsElapsed();
        audit =
            venture
                .referee()
                .startAudit(venture.locate(annealer.sites()), annealer.radius() * (1 - band / 2));
      }
    }
    return annealer.sites();
  }

  private double pauseSeconds(Deadline span) {
    double thrifty = venture.referee().auditSeconds() / EARLY_AUDIT_SHARE;
    return span.fraction() < ENDGAME ? Math.min(thrifty, span.secondsLeft() / 5) : 0;
  }
}
