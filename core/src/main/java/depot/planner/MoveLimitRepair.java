package depot.planner;

import depot.cut.Cut;
import depot.geometry.Points;

/// Brings a final draft within the question's [MoveLimit], which counts both the sites that move
/// and the starting sites that close.
record MoveLimitRepair(SearchContext context, DraftSource drafts) {
  /// @throws UnanswerableException if no plan is found that keeps both the limit and the guaranteed
  ///   factor
  AuditedDraft withinLimit(AuditedDraft audited, Cut cut) {
    AuditedDraft open = withDepotsReopened(audited, cut);
    return drafts.limit().allows(open.draft().sites(), open.radius())
        ? open
        : leastChanged(open.draft(), cut);
  }

  /// A closed depot counts as a move, so depots are reopened if too many have closed.
  private AuditedDraft withDepotsReopened(AuditedDraft audited, Cut cut) {
    DraftPlan last = audited.draft();
    if (!drafts.limit().closesTooMany(last.sites(), audited.radius())) {
      return audited;
    }
    Points start =
        drafts.startingSites(DraftPlan.coarseNet(last.problem(), context.nets(cut)), cut);
    Points serving = drafts.serving(last.sites(), audited.tally());
    return drafts.keepAndTally(
        last.withSites(drafts.limit().reopened(serving, start, audited.radius())), cut);
  }

  /// Goes back to the starting sites, and keeps only the draft's certificate.
  private AuditedDraft leastChanged(DraftPlan last, Cut cut) {
    MoveLimit limit = drafts.limit();
    double factor = context.question().guaranteedFactor();
    Points net = DraftPlan.coarseNet(last.problem(), context.nets(cut));
    Points sites = drafts.startingSites(net, cut);
    double bound = last.certificate().lowerBound();
    double reach = factor * bound;
    if (!limit.allows(sites, Math.min(drafts.exchange().radius(sites, net), reach))) {
      // Those at removed drops have gone to other drops, which may be more moves than are needed.
      // Given sites that cannot stay are left out only if they are hardly missed.
      Points unmoved = limit.unmoved(sites, bound);
      if (context.origin().earlier() != null || limit.hardlyMisses(unmoved, sites, net, reach)) {
        sites = unmoved;
      }
    }
    AuditedDraft allowed = limit.leastChanged(last.withSites(sites), factor, net, cut);
    drafts.keep(allowed.draft());
    return allowed;
  }
}
