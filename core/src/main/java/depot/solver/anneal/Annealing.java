package depot.solver.anneal;

import depot.search.Auditor;
import depot.search.schedule.AsyncCall;
import depot.search.schedule.Scheduler;
import depot.solver.state.SearchState;
import java.util.function.BooleanSupplier;

/// Runs an [Annealer], whose band narrows over the span, while audits in the background add the
/// drops that the working set lacks.
public final class Annealing {
  private Annealing() {}

  /// Returns the annealed sites.
  public static double[][] run(SearchState state, Annealer annealer, Scheduler span) {
    BooleanSupplier auditIsDue = state.schedule().annealingAudits(span);
    AsyncCall<Auditor.AuditFindings> audit = null;
    while (!span.isOver()) {
      var _ = state.refine();
      double band = annealer.bandAt(span.progress());
      annealer.sweep(state.drops(), band, span::isOver);
      if (audit != null && audit.isDone()) {
        var _ = state.awaitAudit(audit);
        audit = null;
      }
      if (audit == null && auditIsDue.getAsBoolean()) {
        audit =
            state
                .incumbent()
                .startAudit(state.locate(annealer.sites()), annealer.radius() * (1 - band / 2));
      }
    }
    return annealer.sites();
  }
}
