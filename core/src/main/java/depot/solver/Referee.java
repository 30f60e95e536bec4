package depot.solver;

import depot.geometry.Points;
import depot.search.Auditor;
import depot.search.Deadline;
import depot.search.Layout;
import depot.search.Problem;
import depot.search.Siting;
import java.util.function.Consumer;

/// Has sites audited, reports the best, and remembers what audits find and what they cost.
final class Referee {
  private final Problem problem;
  private final Auditor auditor;
  private final Deadline deadline;
  private final Consumer<Layout> better;
  private Layout best;
  double auditSeconds, total;
  int audits;
  final Points.Builder found;

  Referee(Problem problem, Layout start, Auditor auditor, Deadline deadline, Consumer<Layout> better) {
    this.problem = problem;
    this.auditor = auditor;
    this.deadline = deadline;
    this.better = better;
    best = start;
    found = new Points.Builder(problem.space());
  }

  double bestChord() {
    return problem.space().toChord(best.radius());
  }

  double[][] bestSites() {
    return Arrows.unpack(best.sites().embed());
  }

  /// The true radius as a chord, or `beyond` if that is greater.
  double audit(double[][] vectors, double beyond, WorkingSet known, Crew crew) {
    double from = deadline.secondsElapsed();
    Points sites = locate(vectors, known, crew);
    Auditor.Findings findings = auditor.audit(sites, problem.space().toDistance(beyond));
    if (findings.radius() < best.radius()) {
      best = new Layout(sites, findings.radius());
      better.accept(best);
    }
    double mid = deadline.secondsElapsed();
    known.add(findings.worst(), beyond * Tune.of("found", 0.1), crew);
    found.addAll(findings.worst());
    auditSeconds = deadline.secondsElapsed() - from;
    total += auditSeconds;
    audits++;
    Tune.log("%.2f audit %.5g beyond %.5g found %d in %.3f+%.3f", from, findings.radius(), beyond, findings.worst().size(), mid - from, auditSeconds - mid + from);
    return problem.space().toChord(findings.radius());
  }

  private Points locate(double[][] vectors, WorkingSet known, Crew crew) {
    return switch (problem.siting()) {
      case Siting.Anywhere _ -> Arrows.pack(vectors).locate(problem.space());
      case Siting.AtDrops _ -> {
        var sites = new Points.Builder(problem.space(), vectors.length);
        crew.map(vectors.length, site -> known.nearest(vectors[site]))
            .forEach(place -> sites.add(place.bucket().drops(), place.index()));
        yield sites.build();
      }
    };
  }
}
