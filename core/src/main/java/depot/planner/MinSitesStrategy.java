package depot.planner;

import depot.audit.AuditResult;
import depot.cut.Cut;
import depot.cut.NetFetcher;
import depot.geometry.Points;
import depot.plan.Certificate;
import depot.plan.Coverage;
import depot.plan.PlanProgress;
import depot.plan.Question;
import depot.search.Deadline;
import depot.search.schedule.Scheduler;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// The fewest new sites that reach a radius, and a proved lower bound on their number.
final class MinSitesStrategy implements PlanStrategy {
  private final Question question;
  private final Deadline deadline;
  private final Planner planner;
  private final StepTimer stopwatch;
  private final Consumer<PlanProgress> progress;
  private @Nullable SiteCountBounds bracket;

  /// The bracket's sites, and any that a final cut needed besides. The next attempt to publish asks
  /// for their tally alone, which the nodes then compute only over the drops that are new.
  private @Nullable Points assessedSites;

  /// The bracket's rows, and its sites if they must be drops, are drops of this.
  private Coverage source = Coverage.NONE;

  MinSitesStrategy(
      Question question,
      Deadline deadline,
      Planner planner,
      StepTimer stopwatch,
      Consumer<PlanProgress> progress) {
    this.question = question;
    this.deadline = deadline;
    this.planner = planner;
    this.stopwatch = stopwatch;
    this.progress = progress;
  }

  @Override
  public void search(Cut cut, double pinSeconds) {
    SiteCountBounds start = bracketOn(cut);
    stopwatch.charge("solve");
    if (deadline.passed()) {
      return;
    }
    // A rehearsal of the final audits tells how much time to leave for them.
    cut.tally(question.fixedIn(cut.drops().space()).concat(start.sites()));
    double tallySeconds = stopwatch.charge("audit");
    double reserve = 2 * (Math.min(pinSeconds, 0.2) + tallySeconds);
    try {
      new SiteCountSearch(question, start, cut, nets(cut), tallySeconds)
          .run(
              new Scheduler(
                  question.effectiveThreads(), deadline.extendedBy(-reserve), planner.seed()));
    } finally {
      stopwatch.charge("search");
    }
  }

  @Override
  public SiteEvaluation assess(Cut cut) {
    SiteCountBounds last = bracketOn(cut);
    var reach = new GreedyRadiusCover(question, cut);
    Points fixed = question.fixedIn(cut.drops().space());
    Points added = assessedSites == null ? last.sites() : assessedSites;
    AuditResult tally = cut.tally(fixed.concat(added));
    if (!reach.isMetBy(tally.radius())) {
      added = reach.completed(added);
      tally = cut.tally(fixed.concat(added));
    }
    assessedSites = added;
    Points sites = fixed.concat(added);
    Certificate proof = last.certificate();
    return SiteEvaluation.exact(
            cut, sites, new Certificate(proof.rows(), proof.weights(), 0), tally)
        .withLeastSites(last.leastSites());
  }

  /// Starts again only if a partition has gone missing, or has lost batches.
  private SiteCountBounds bracketOn(Cut cut) {
    if (bracket == null || !cut.descendsFrom(source)) {
      var reach = new GreedyRadiusCover(question, cut);
      Points net = reach.net(nets(cut));
      Points sites = reach.completed(reach.covering(net));
      assessedSites = null;
      bracket =
          new SiteCountBounds(sites, reach.witnesses(net, sites), counts -> report(cut, counts));
    }
    source = cut.coverage();
    return bracket;
  }

  private NetFetcher nets(Cut cut) {
    return new NetFetcher(cut, planner.memory(), planner.mostCells());
  }

  private void report(Cut cut, SiteCountBounds counts) {
    progress.accept(
        new PlanProgress(
            cut.clock().secondsElapsed(),
            question.radius(),
            0,
            counts.sites().size(),
            counts.leastSites()));
  }
}
