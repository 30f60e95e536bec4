package depot.planner;

import depot.audit.AuditResult;
import depot.cut.Cut;

/// A draft, and the tally of its sites on the final cut.
record AuditedDraft(DraftPlan draft, AuditResult tally) {
  static AuditedDraft of(DraftPlan draft, Cut cut) {
    return new AuditedDraft(draft, cut.tally(draft.allSites()));
  }

  double radius() {
    return tally.radius();
  }
}
