package depot.solver.capacity;

import depot.geometry.Points;
import depot.search.IntList;
import depot.search.cells.CellBalls;
import depot.search.schedule.ParallelLoop;
import depot.search.schedule.Scheduler;
import depot.spatial.NearestNeighbourIndex;
import depot.spatial.Vectors;
import java.util.Arrays;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/// Local search for a few places, where whole depots matter more than annealing can tell. It moves
/// one site at a time, to the centre of up to three places, and judges each move by an exact flow.
public final class SwapSearch {
  private static final int MAX_CELLS = 300;

  /// The chance that a move is kept although it serves less.
  private static final double SETBACK_CHANCE = 0.03;

  private final CapacityProblem problem;
  private final CellBalls cells;
  private final SplittableRandom random;

  public SwapSearch(CapacityProblem problem, CellBalls cells, SplittableRandom random) {
    this.problem = problem;
    this.cells = cells;
    this.random = random;
  }

  /// As many sites that serve enough within a chord, if some moves find them.
  public Optional<Points> within(
      double chord, Points start, long moves, Scheduler scheduler, ParallelLoop loop) {
    if (cells.size() > MAX_CELLS || start.isEmpty()) {
      return Optional.empty();
    }
    Points sites = start;
    var shortage = new BottleneckAssignment(problem, cells, sites, chord, loop).shortage();
    for (long move = 0; move < moves && shortage.weight() > 0 && !scheduler.isOver(); move++) {
      int cell =
          random.nextBoolean()
              ? shortage.cells()[random.nextInt(shortage.cells().length)]
              : random.nextInt(cells.size());
      Points place = problem.places().locate(new double[][] {centreAround(cell, chord)});
      int moved =
          random.nextBoolean()
              ? random.nextInt(sites.size())
              : new NearestNeighbourIndex(sites).to(place, 0);
      Points changed =
          sites
              .select(IntStream.range(0, sites.size()).filter(site -> site != moved).toArray())
              .concat(place);
      var after = new BottleneckAssignment(problem, cells, changed, chord, loop).shortage();
      if (after.weight() <= shortage.weight()
          || random.nextDouble() < SETBACK_CHANCE / sites.size()) {
        sites = changed;
        shortage = after;
      }
    }
    return shortage.weight() > 0 ? Optional.empty() : Optional.of(sites);
  }

  /// The centre of the least ball around a cell and two that one site might serve with it.
  private double[] centreAround(int cell, double chord) {
    double[] a = cells.centre(cell);
    if (!problem.places().isAnywhere()) {
      return problem.places().anyWithin(a, chord, random);
    }
    var near = new IntList();
    cells.near(a, 2 * chord, 0, near);
    double[] b = cells.centre(near.get(random.nextInt(near.size())));
    double[] c = cells.centre(near.get(random.nextInt(near.size())));
    double[] sides = {
      Vectors.squaredChord(b, 0, c, 0, 3),
      Vectors.squaredChord(a, 0, c, 0, 3),
      Vectors.squaredChord(a, 0, b, 0, 3)
    };
    double sum = sides[0] + sides[1] + sides[2];
    // The circumcentre's barycentric weights. Without an acute triangle, the longest side decides.
    double[] weights =
        Arrays.stream(sides).map(side -> side / sum * (1 - 2 * side / sum)).toArray();
    if (!Arrays.stream(weights).allMatch(weight -> weight > 0)) {
      int longest = sides[0] >= Math.max(sides[1], sides[2]) ? 0 : sides[1] >= sides[2] ? 1 : 2;
      Arrays.setAll(weights, corner -> corner == longest ? 0 : 1);
    }
    double total = weights[0] + weights[1] + weights[2];
    return IntStream.range(0, 3)
        .mapToDouble(
            axis -> (weights[0] * a[axis] + weights[1] * b[axis] + weights[2] * c[axis]) / total)
        .toArray();
  }
}
