package depot.solver.capacity;

import depot.geometry.Points;
import depot.search.IntList;
import depot.search.cells.Allowance;
import depot.search.cells.CellBalls;
import depot.search.cells.CellRefiner;
import depot.spatial.Slack;
import java.util.BitSet;
import java.util.Optional;
import java.util.stream.IntStream;

/// Finds about the least radius at which given sites can serve enough, within their capacities.
///
/// It bisects on the radius. Cells that are wholly in reach show that a radius suffices, and cells
/// that are partly in reach that it does not. While neither does, the cells that a rim crosses are
/// split.
public record BottleneckAssignment(CellRefiner refiner, Allowance allowance, int maxCells) {
  private static final int MAX_TRIALS = 80;
  private static final int CELL_GROWTH_PER_SPLIT = 2;

  /// Empty if the capacities cannot hold what must be served.
  ///
  /// @param capacities in thousandths
  /// @param precision the factor within which the radius is the least, unless the cells run out
  public Optional<CellAssignment> solve(
      CellBalls start, Points sites, long[] capacities, double precision) {
    CellBalls cells = start;
    CellAssignment best =
        CellAssignment.of(
            cells, sites, capacities, chordToAll(cells, sites), CellAssignment.Reach.WHOLLY);
    if (best.served() < allowance.needed()) {
      return Optional.empty();
    }
    double tooShort = 0;
    for (int trial = 0; trial < MAX_TRIALS && best.chord() > precision * tooShort; trial++) {
      double chord = (tooShort + best.chord()) / 2;
      CellAssignment tried =
          CellAssignment.of(cells, sites, capacities, chord, CellAssignment.Reach.WHOLLY);
      if (tried.served() >= allowance.needed()) {
        best = tried;
      } else if (cells.size() < maxCells
          && CellAssignment.of(cells, sites, capacities, chord, CellAssignment.Reach.PARTLY)
                  .served()
              >= allowance.needed()) {
        cells = splitOnRims(cells, sites, chord);
      } else {
        tooShort = chord;
      }
    }
    return Optional.of(best);
  }

  private static double chordToAll(CellBalls cells, Points sites) {
    double[] first = cells.centre(0);
    double toCells =
        IntStream.range(0, cells.size())
            .mapToDouble(cell -> cells.chord(cell, first) + cells.reach(cell))
            .max()
            .orElseThrow();
    double toSites =
        IntStream.range(0, sites.size())
            .mapToDouble(site -> cells.chord(0, CellBalls.vectorOf(sites, site)))
            .max()
            .orElseThrow();
    return (toCells + toSites) * Slack.CHORD_SUM;
  }

  private CellBalls splitOnRims(CellBalls cells, Points sites, double chord) {
    var crossed = new BitSet();
    var near = new IntList();
    for (int site = 0; site < sites.size(); site++) {
      double[] centre = CellBalls.vectorOf(sites, site);
      cells.near(centre, chord, Double.POSITIVE_INFINITY, near);
      IntStream.of(near.toArray())
          .filter(cell -> cells.chord(cell, centre) + cells.reach(cell) > chord)
          .forEach(crossed::set);
    }
    return new CellBalls(
        refiner.split(
            cells.boxes(),
            cell -> crossed.get(cell) ? Math.sqrt(cells.reach(cell) * cells.weight(cell)) : 0,
            Math.min(maxCells, CELL_GROWTH_PER_SPLIT * cells.size())));
  }
}
