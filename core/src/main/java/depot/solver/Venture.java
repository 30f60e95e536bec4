package depot.solver;

import depot.geometry.Points;
import depot.search.Auditor;
import depot.search.Deadline;
import depot.search.Problem;
import depot.search.Siting;
import java.util.Optional;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/// What one independent search works with: its threads, its random numbers, and the drops that it
/// knows of. Those are a coarse net at first, then the fine one that is on its way, and with either
/// all that its audits have found.
final class Venture {
  private final Problem problem;
  private final Referee referee;
  private final Crew crew;
  private final SplittableRandom random;
  private final Points.Builder foundWhileCoarse;
  private WorkingSet known;
  private @Nullable Background<WorkingSet> fine;

  Venture(
      Problem problem,
      WorkingSet coarse,
      @Nullable Background<WorkingSet> fine,
      Referee referee,
      Crew crew,
      SplittableRandom random) {
    this.problem = problem;
    this.fine = fine;
    this.referee = referee;
    this.crew = crew;
    this.random = random;
    foundWhileCoarse = new Points.Builder(problem.space());
    known = coarse.copy();
  }

  WorkingSet known() {
    return known;
  }

  Referee referee() {
    return referee;
  }

  CoverSearch newCoverSearch() {
    return new CoverSearch(known, problem.k(), problem.siting(), crew, random);
  }

  HeavyBall newHeavyBall(double[][] sites) {
    return new HeavyBall(sites, radiusOf(sites), crew, random);
  }

  /// The radius over the known drops.
  double radiusOf(double[][] sites) {
    return known.radiusOf(sites, crew);
  }

  boolean awaitsFineNet() {
    return fine != null && !fine.isDone();
  }

  boolean canRefine() {
    return fine != null && fine.isDone();
  }

  /// Takes up the fine net if it has come, and says whether the working set is a new one.
  boolean refine() {
    return canRefine() && refine(referee.deadline());
  }

  /// The same, after waiting for the net.
  boolean refine(Deadline patience) {
    WorkingSet arrived = fine == null ? null : fine.await(patience).orElse(null);
    if (arrived == null) {
      return false;
    }
    fine = null;
    if (arrived.netSize() <= known.netSize()) {
      return false;
    }
    known = arrived.copy();
    learn(foundWhileCoarse.build());
    return true;
  }

  void learn(Points drops) {
    known.add(drops, crew);
    if (fine != null) {
      foundWhileCoarse.addAll(drops);
    }
  }

  /// Has sites audited and learns what is found, unless the deadline comes first.
  Optional<Auditor.Findings> audit(double[][] sites, double beyond) {
    Optional<Auditor.Findings> findings =
        referee.startAudit(locate(sites), beyond).await(referee.deadline());
    findings.ifPresent(found -> learn(found.worst()));
    return findings;
  }

  /// The points at which these sites may stand: where they are, or at the nearest known drops.
  Points locate(double[][] sites) {
    return switch (problem.siting()) {
      case Siting.Anywhere _ -> Arrows.pack(sites).locate(problem.space());
      case Siting.AtDrops _ -> {
        var drops = new Points.Builder(problem.space(), sites.length);
        crew.map(sites.length, site -> known.nearest(sites[site]))
            .forEach(place -> drops.add(place.bucket().drops(), place.index()));
        yield drops.build();
      }
    };
  }
}
