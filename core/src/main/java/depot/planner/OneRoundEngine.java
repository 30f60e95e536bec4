package depot.planner;

import depot.bound.Witnesses;
import depot.cut.Cut;
import depot.cut.NetFetcher;
import depot.geometry.Points;
import depot.plan.Certificate;
import depot.plan.Question;
import depot.query.NetQuery;
import depot.search.NetSource.Coreset;
import depot.solver.greedy.FarthestFirst;
import depot.spatial.Rounding;
import java.util.List;

/// The classic composable-coreset result: farthest-first on the merged net, and no audit.
///
/// The sites cover the net within g and the net covers the drops within δ, so the radius is at most
/// g + δ, against a bound of g/2. That is 2+ε once δ ≤ εg/2.
///
/// @param heapBytes about the most that the plan may take
record OneRoundEngine(Question question, long heapBytes) implements Engine {
  /// A coordinate takes 8 bytes. The net is held at several levels and copied as it is merged, and
  /// farthest-first builds an index of it.
  private static final int HEAP_BYTES_PER_COORDINATE = 96;

  @Override
  public SiteEvaluation audit(Cut cut, boolean inHaste) {
    int k = question.k();
    double factor = question.guaranteedFactor();
    var nets = new NetFetcher(cut);
    long bytesPerCell = (long) HEAP_BYTES_PER_COORDINATE * cut.drops().space().axes();
    int budget = Math.clamp(heapBytes / bytesPerCell, 1, NetQuery.MAX_CELLS);
    Coreset net = nets.fetch(0, Math.min(4 * k + 1_024, budget));
    while (true) {
      Points picks =
          FarthestFirst.traverse(
              net.points(), Points.of(net.points().space()), k + 1, 0, cut::isCancelled);
      Points sites = DraftPlan.firstOf(picks, k);
      Certificate witnesses = Witnesses.of(picks, k);
      double radius = Rounding.radiusUp(gap(picks, sites) + net.error());
      if (Rounding.factorUp(radius, witnesses.lowerBound()) <= factor) {
        return new SiteEvaluation(
            cut.coverage(), cut.inArea(), sites, radius, witnesses, List.of(), 0, List.of());
      }
      Coreset finer =
          nets.fetch(Math.min(0.99 * net.error(), (factor - 2) * witnesses.lowerBound()), budget);
      if (finer.error() >= net.error()) {
        throw new UnanswerableException(
            ("one round cannot keep epsilon %s within the %s cells that the planner has memory for;"
                    + " raise epsilon, ask for fewer sites, or let the plan be audited")
                .formatted(question.epsilon(), budget));
      }
      net = finer;
    }
  }

  /// How far the last pick is from the sites; no point of the net is farther.
  private static double gap(Points picks, Points sites) {
    double gap = Double.POSITIVE_INFINITY;
    for (int site = 0; site < sites.size(); site++) {
      gap = Math.min(gap, picks.distance(picks.size() - 1, sites, site));
    }
    return gap;
  }
}
