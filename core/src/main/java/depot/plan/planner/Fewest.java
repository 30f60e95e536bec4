package depot.plan.planner;

import depot.audit.Verdict;
import depot.bound.Certificate;
import depot.geometry.Points;
import depot.plan.Coverage;
import depot.plan.Progress;
import depot.plan.Question;
import depot.plan.cut.Cut;
import depot.plan.cut.Nets;
import depot.search.Deadline;
import depot.search.schedule.Scheduler;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// The fewest new sites that reach a radius, and a proved lower bound on their number.
final class Fewest implements Approach {
  private final Question question;
  private final Deadline deadline;
  private final Planner planner;
  private final Stopwatch stopwatch;
  private final Consumer<Progress> progress;
  private @Nullable Bracket bracket;

  /// The bracket's sites, and any that a final cut needed besides. The next attempt to publish asks
  /// for their tally alone, which the nodes then compute only over the drops that are new.
  private @Nullable Points assessedSites;

  /// The bracket's rows, and its sites if they must be drops, are drops of this.
  private Coverage source = Coverage.NONE;

  Fewest(
      Question question,
      Deadline deadline,
      Planner planner,
      Stopwatch stopwatch,
      Consumer<Progress> progress) {
    this.question = question;
    this.deadline = deadline;
    this.planner = planner;
    this.stopwatch = stopwatch;
    this.progress = progress;
  }

  @Override
  public void search(Cut cut, double pinSeconds) {
    Bracket start = bracketOn(cut);
    stopwatch.charge("solve");
    if (deadline.passed()) {
      return;
    }
    // A rehearsal of the final audits tells how much time to leave for them.
    cut.tally(question.fixedIn(cut.drops().space()).concat(start.sites()));
    double tallySeconds = stopwatch.charge("audit");
    double reserve = 2 * (Math.min(pinSeconds, 0.2) + tallySeconds);
    try {
      new Narrowing(question, start, cut, nets(cut), tallySeconds)
          .run(
              new Scheduler(question.threadsHere(), deadline.extendedBy(-reserve), planner.seed()));
    } finally {
      stopwatch.charge("search");
    }
  }

  @Override
  public Assessment assess(Cut cut) {
    Bracket last = bracketOn(cut);
    var reach = new Reach(question, cut);
    Points fixed = question.fixedIn(cut.drops().space());
    Points added = assessedSites == null ? last.sites() : assessedSites;
    Verdict tally = cut.tally(fixed.concat(added));
    if (!reach.isMetBy(tally.radius())) {
      added = reach.completed(added);
      tally = cut.tally(fixed.concat(added));
    }
    assessedSites = added;
    Points sites = fixed.concat(added);
    Certificate proof = last.certificate();
    return Assessment.exact(cut, sites, new Certificate(proof.rows(), proof.weights(), 0), tally)
        .withLeastSites(last.leastSites());
  }

  /// Starts again only if a partition has gone missing, or has lost batches.
  private Bracket bracketOn(Cut cut) {
    if (bracket == null || !cut.descendsFrom(source)) {
      var reach = new Reach(question, cut);
      Points net = reach.net(nets(cut));
      Points sites = reach.completed(reach.covering(net));
      assessedSites = null;
      bracket = new Bracket(sites, reach.witnesses(net, sites), counts -> report(cut, counts));
    }
    source = cut.coverage();
    return bracket;
  }

  private Nets nets(Cut cut) {
    return new Nets(cut, planner.memory(), planner.mostCells());
  }

  private void report(Cut cut, Bracket counts) {
    progress.accept(
        new Progress(
            cut.clock().secondsElapsed(),
            question.radius(),
            0,
            counts.sites().size(),
            counts.leastSites()));
  }
}
