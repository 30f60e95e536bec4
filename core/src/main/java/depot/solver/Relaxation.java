package depot.solver;

import depot.search.Auditor;
import depot.search.Background;
import depot.search.Deadline;
import org.jspecify.annotations.Nullable;

/// Anneals all sites together with a [HeavyBall] whose band narrows over the time allowed, while
/// audits in the background add the drops that the net lacks.
final class Relaxation {
  private static final double WIDEST = 0.35;
  private static final double NARROWEST = 0.012;

  /// Until this share of the time, audits are kept to a small share of it.
  private static final double ENDGAME = 0.75;

  private static final double EARLY_AUDIT_SHARE = 0.1;

  private final Venture venture;
  private final HeavyBall ball;
  private @Nullable Background<Auditor.Findings> audit;
  private double auditedAt;

  Relaxation(Venture venture, double[][] sites) {
    this.venture = venture;
    ball = venture.newHeavyBall(sites);
  }

  double[][] run(Deadline span) {
    while (!span.passed()) {
      var _ = venture.refine();
      double band = WIDEST * Math.pow(NARROWEST / WIDEST, Math.pow(span.fraction(), 2));
      ball.sweep(venture.known(), band, span);
      if (audit != null && audit.isDone()) {
        audit.await(span).ifPresent(findings -> venture.learn(findings.worst()));
        audit = null;
      }
      if (audit == null && span.secondsElapsed() - auditedAt >= pauseSeconds(span)) {
        auditedAt = span.secondsElapsed();
        audit =
            venture
                .referee()
                .startAudit(venture.locate(ball.sites()), ball.radius() * (1 - band / 2));
      }
    }
    return ball.sites();
  }

  private double pauseSeconds(Deadline span) {
    double thrifty = venture.referee().auditSeconds() / EARLY_AUDIT_SHARE;
    return span.fraction() < ENDGAME ? Math.min(thrifty, span.secondsLeft() / 5) : 0;
  }
}
