package depot.solver;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.search.Auditor;
import depot.search.Deadline;
import depot.search.Layout;
import java.util.function.Consumer;

/// Has sites audited, reports each layout that beats all before it, and keeps track of what audits
/// cost. Safe to share between threads.
final class Referee {
  private final Auditor auditor;
  private final Deadline clock;
  private final Consumer<Layout> better;
  private final Space space;
  private volatile Layout best;
  private volatile double auditSeconds;

  Referee(Layout start, Auditor auditor, Deadline clock, Consumer<Layout> better) {
    this.auditor = auditor;
    this.clock = clock;
    this.better = better;
    space = start.sites().space();
    best = start;
  }

  double bestChord() {
    return space.toChord(best.radius());
  }

  /// How long an audit has lately taken.
  double auditSeconds() {
    return auditSeconds;
  }

  /// The findings, with the radius as a chord, as `beyond` is.
  Auditor.Findings audit(Points sites, double beyond) {
    double from = clock.secondsElapsed();
    Auditor.Findings findings = auditor.audit(sites, space.toDistance(beyond));
    double seconds = clock.secondsElapsed() - from;
    auditSeconds = auditSeconds == 0 ? seconds : (auditSeconds + seconds) / 2;
    offer(new Layout(sites, findings.radius()));
    Tune.log(
        "%.2f audit %.5g beyond %.5g found %d in %.3f",
        from, findings.radius(), beyond, findings.worst().size(), seconds);
    return new Auditor.Findings(space.toChord(findings.radius()), findings.worst());
  }

  private synchronized void offer(Layout layout) {
    if (layout.radius() < best.radius()) {
      best = layout;
      better.accept(layout);
    }
  }
}
