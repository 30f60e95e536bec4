package depot.bound.boxes;

import depot.geometry.Points;
import depot.search.IntList;
import depot.search.Problem;
import depot.search.cells.CellBalls;
import depot.search.cells.SiteCapacities;
import depot.search.schedule.ParallelLoop;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Optional;

/// A bound from Hall's condition: some cells weigh more than all the candidates and fixed depots in
/// their reach can hold. A [PriceProgramme] finds that too, but its prices rise too slowly where
/// only a little is lacking.
public final class CandidateShortage {
  private static final int MAX_HALVINGS = 12;

  /// So high that the least shortage outweighs any number of sites.
  private static final double PRICE = 1e12;

  private CandidateShortage() {}

  /// The first of some falling radii for which that rules k sites out.
  public static Optional<BoxWeights> forK(
      Problem problem,
      Points candidates,
      CellBalls cells,
      SiteCapacities capacities,
      long uncovered,
      double ceiling,
      ParallelLoop loop) {
    var all = new BitSet();
    all.set(0, candidates.size());
    var noRows = new CellBalls(cells.boxes().filter(_ -> false));
    for (int trial = 1; trial <= MAX_HALVINGS; trial++) {
      double radius = Math.scalb(ceiling, -trial * trial);
      double chord = BoxBoundSearch.touchingChord(problem.space(), radius);
      double[] room = roomInReach(problem, candidates, cells, capacities, chord);
      var wanted = new double[cells.size()];
      Arrays.setAll(wanted, cell -> cells.weight(cell) > room[cell] ? PRICE : 0);
      var prices = new CellPrices(cells, wanted, capacities, all, problem, chord, loop);
      double excess =
          new BallSweep(noRows, new double[0], prices, chord, 0, 0, loop).excessAt(candidates);
      BoxWeights proof =
          BoxWeights.of(noRows.boxes(), new double[0], radius, uncovered, prices.demand(excess));
      if (proof.sites() > problem.k()) {
        return Optional.of(proof);
      }
    }
    return Optional.empty();
  }

  private static double[] roomInReach(
      Problem problem,
      Points candidates,
      CellBalls cells,
      SiteCapacities capacities,
      double chord) {
    Points depots = problem.withFixed(candidates);
    int fixed = problem.fixed().size();
    var room = new double[cells.size()];
    var near = new IntList();
    for (int depot = 0; depot < depots.size(); depot++) {
      double own =
          depot < fixed
              ? (double) capacities.fixed()[depot]
              : (double) capacities.candidates()[depot - fixed]
                  * capacities.openings()[depot - fixed];
      cells.near(CellBalls.vectorOf(depots, depot), chord, Double.POSITIVE_INFINITY, near);
      for (int cell : near.toArray()) {
        room[cell] += own;
      }
    }
    return room;
  }
}
