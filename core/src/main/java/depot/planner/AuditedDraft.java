package depot.planner;

import depot.audit.AuditResult;

/// A draft, and the tally of its sites on the final cut.
record AuditedDraft(DraftPlan draft, AuditResult tally) {
  double radius() {
    return tally.radius();
  }
}
