package depot.planner;

import depot.bound.Witnesses;
import depot.geometry.Points;
import depot.plan.Certificate;
import depot.plan.Siting;
import depot.search.CandidateIndex;
import depot.search.Problem;
import depot.solver.greedy.FarthestFirst;
import depot.solver.greedy.Recentring;
import depot.spatial.NearestNeighbourIndex;
import depot.spatial.Rounding;
import java.util.Arrays;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/// What farthest-first gives on some drops: sites that, with the fixed depots, cover them within
/// twice the certificate's bound, or three times among candidates. See design/proofs.md.
record GreedySolution(Points sites, Certificate certificate) {
  private static final int SITES_PER_HELD_BACK_SITE = 10;

  /// Sites that were held back go to the worst-served 1/N of the drops.
  private static final int WORST_SERVED_DIVISOR = 8;

  static GreedySolution on(Points drops, Problem problem, BooleanSupplier cancelled) {
    Points picks = FarthestFirst.traverse(drops, problem.fixed(), problem.k() + 1, 0, cancelled);
    Points first = DraftPlan.firstOf(picks, problem.k());
    Certificate witnesses = clearOf(problem.fixed(), Witnesses.of(picks, problem.k()));
    if (!(problem.siting() instanceof Siting.Among among)) {
      return new GreedySolution(first, witnesses);
    }
    Certificate remote = farthestFromCandidates(drops, among, problem.fixed());
    return new GreedySolution(
        candidatesFor(first, among),
        remote.lowerBound() > witnesses.lowerBound() ? remote : witnesses);
  }

  /// Better sites for the same drops. Recentring shrinks most sites' reach by far more than the
  /// worst one's, so the last picks are held back until it has shown where they are needed. Where
  /// every pick has a cluster to itself that goes badly wrong, and they all stay.
  Points recentred(Points drops, Problem problem, BooleanSupplier cancelled) {
    var recentring = new Recentring(drops, problem.siting(), cancelled);
    int heldBack = sites.size() / SITES_PER_HELD_BACK_SITE;
    if (heldBack > 0 && !(problem.siting() instanceof Siting.Among)) {
      Points early =
          recentring.improve(problem.fixed(), DraftPlan.firstOf(sites, sites.size() - heldBack));
      Points taken = problem.withFixed(early);
      Points worstServed =
          recentring.worstServed(taken, drops.size() / WORST_SERVED_DIVISOR + heldBack);
      Points all = early.concat(FarthestFirst.traverse(worstServed, taken, heldBack, 0, cancelled));
      all = recentring.improve(problem.fixed(), all);
      if (all.size() == sites.size()
          && recentring.radius(problem.withFixed(all)) < 2 * certificate.lowerBound()) {
        return all;
      }
    }
    return recentring.improve(problem.fixed(), sites);
  }

  /// The nearest candidate to each drop; one that is nearest to several is taken once.
  static Points candidatesFor(Points drops, Siting.Among among) {
    return FarthestFirst.traverse(new CandidateIndex(among).nearestTo(drops), drops.size());
  }

  /// Lowers a certificate's bound, if need be, until no fixed depot is nearer than that to a row.
  private static Certificate clearOf(Points fixed, Certificate certificate) {
    if (fixed.isEmpty()) {
      return certificate;
    }
    var depots = new NearestNeighbourIndex(fixed);
    Points rows = certificate.rows();
    double bound =
        IntStream.range(0, rows.size())
            .mapToDouble(row -> Rounding.boundDown(depots.distance(rows, row)))
            .reduce(certificate.lowerBound(), Math::min);
    return new Certificate(rows, certificate.weights(), bound);
  }

  /// The drop that is farthest from every candidate and fixed depot is a certificate by itself.
  static Certificate farthestFromCandidates(Points drops, Siting.Among among, Points fixed) {
    NearestNeighbourIndex candidates = new CandidateIndex(among).nearest();
    var depots = new NearestNeighbourIndex(fixed);
    var gaps = new double[drops.size()];
    Arrays.parallelSetAll(
        gaps, drop -> Math.min(candidates.distance(drops, drop), depots.distance(drops, drop)));
    int farthest = IntStream.range(0, gaps.length).reduce(0, (a, b) -> gaps[b] > gaps[a] ? b : a);
    return new Certificate(
        drops.select(farthest), new long[] {1}, Rounding.boundDown(gaps[farthest]));
  }
}
