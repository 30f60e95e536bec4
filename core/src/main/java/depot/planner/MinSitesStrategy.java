package depot.planner;

import depot.audit.AuditResult;
import depot.cut.Cut;
import depot.geometry.Points;
import depot.plan.Certificate;
import depot.plan.Coverage;
import depot.plan.Question;
import depot.search.Deadline;
import depot.search.schedule.Scheduler;
import org.jspecify.annotations.Nullable;

/// The fewest new sites that reach a radius, and a proved lower bound on their number.
final class MinSitesStrategy implements PlanStrategy {
  private final StrategyContext context;
  private final Question question;
  private final Deadline deadline;
  private final StepTimer timer;
  private @Nullable SiteCountBounds bounds;

  /// The sites of [#bounds], and any that a final cut needed besides. The next attempt to publish
  /// asks for their tally alone, which the nodes then compute only over the drops that are new.
  private @Nullable Points evaluatedSites;

  /// The rows of [#bounds], and its sites if they must be drops, are drops of this.
  private Coverage source = Coverage.NONE;

  MinSitesStrategy(StrategyContext context) {
    this.context = context;
    this.question = context.question();
    this.deadline = context.deadline();
    this.timer = context.timer();
  }

  @Override
  public void search(Cut cut, double pinSeconds) {
    SiteCountBounds start = boundsOn(cut);
    timer.charge("solve");
    if (deadline.passed()) {
      return;
    }
    // A trial of the final audits tells how much time to leave for them.
    cut.tally(context.fixed().concat(start.sites()));
    double tallySeconds = timer.charge("audit");
    double reserve = 2 * (Math.min(pinSeconds, 0.2) + tallySeconds);
    try {
      new SiteCountSearch(question, start, cut, context.nets(cut), tallySeconds)
          .run(
              new Scheduler(
                  question.effectiveThreads(),
                  deadline.extendedBy(-reserve),
                  context.planner().seed()));
    } finally {
      timer.charge("search");
    }
  }

  @Override
  public SiteEvaluation evaluate(Cut cut) {
    SiteCountBounds last = boundsOn(cut);
    var cover = new GreedyRadiusCover(question, cut);
    Points fixed = context.fixed();
    Points added = evaluatedSites == null ? last.sites() : evaluatedSites;
    AuditResult tally = cut.tally(fixed.concat(added));
    if (!cover.isMetBy(tally.radius())) {
      added = cover.completed(added);
      tally = cut.tally(fixed.concat(added));
    }
    evaluatedSites = added;
    Points sites = fixed.concat(added);
    Certificate proof = last.certificate();
    return SiteEvaluation.exact(
            cut, sites, new Certificate(proof.rows(), proof.weights(), 0), tally)
        .withoutUselessSites(fixed.size(), Points.of(fixed.space()))
        .withLeastSites(last.leastSites());
  }

  /// Starts again only if a partition has gone missing, has lost batches or has had a removal.
  private SiteCountBounds boundsOn(Cut cut) {
    if (bounds == null || !cut.descendsFrom(source)) {
      var cover = new GreedyRadiusCover(question, cut);
      Points net = cover.net(context.nets(cut));
      Points sites = cover.completed(cover.covering(net));
      evaluatedSites = null;
      bounds =
          new SiteCountBounds(
              sites,
              cover.witnesses(net, sites),
              counts -> context.reportSites(counts.sites().size(), counts.leastSites()));
    }
    source = cut.coverage();
    return bounds;
  }
}
