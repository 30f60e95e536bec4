package depot.solver.median;

import depot.search.schedule.ParallelLoop;
import depot.spatial.KdTree;
import depot.spatial.Vec;
import java.util.Arrays;

/// Some open sites, each with the cells that are nearest to it.
final class Catchments {
  private static final int WEISZFELD_STEPS = 2;
  private static final int MAX_STEP_HALVINGS = 3;
  private static final int MAX_PROJECTIONS = 12;

  /// Weiszfeld's step is short, and converges at up to twice its length.
  private static final double OVERRELAXATION = 1.8;

  final DemandCells cells;

  /// The fixed depots first.
  final Sites open;

  final KdTree index;
  final int[] nearest;
  final double[] distances;

  /// The cells beyond this distance are left out. It is infinite if none may be.
  final double radius;

  /// The estimated sum of the costs and of weight × distance.
  final double total;

  /// The same without the fines for cells that are out of reach.
  final double withoutFines;

  /// The cells of each site are `members[starts[site]]` and on.
  final int[] starts;

  final int[] members;

  Catchments(DemandCells cells, Sites open, ParallelLoop loop) {
    this.cells = cells;
    this.open = open;
    index = open.tree();
    nearest = new int[cells.size];
    distances = new double[cells.size];
    loop.countWork(400L * cells.size);
    var _ =
        loop.forEach(
            cells.size,
            () -> new double[3],
            (centroid, cell) -> {
              cells.centroid(cell, centroid, 0);
              nearest[cell] = index.nearest(centroid, 0);
              distances[cell] = cells.likelyDistance(cell, squaredChord(cell, nearest[cell]));
            });
    starts = new int[open.size() + 1];
    double fines = 0;
    for (int cell = 0; cell < cells.size; cell++) {
      starts[nearest[cell] + 1]++;
      fines += cells.weight(cell) * cells.limit.fineAt(cell, squaredChord(cell, nearest[cell]));
    }
    radius = LeftOut.threshold(cells, distances, cells.leftOut());
    withoutFines =
        Arrays.stream(open.costs()).sum()
            + Math.max(0, LeftOut.sumOfRest(cells, distances, cells.leftOut(), radius));
    total = withoutFines + fines;
    for (int site = 0; site < open.size(); site++) {
      starts[site + 1] += starts[site];
    }
    members = new int[cells.size];
    int[] next = starts.clone();
    for (int cell = 0; cell < cells.size; cell++) {
      members[next[nearest[cell]]++] = cell;
    }
  }

  double squaredChord(int cell, int site) {
    return cells.squaredChord(cell, open.vectors(), 3 * site);
  }

  /// The likely distance at a squared chord, and any fine.
  double charge(int cell, double square) {
    return cells.likelyDistance(cell, square) + cells.limit.fineAt(cell, square);
  }

  /// One step of Cooper's iteration: each new site moves towards the median of its cells.
  Catchments recentred(int fixed, ParallelLoop loop) {
    double[] moved = open.vectors().clone();
    loop.forEach(
        open.size() - fixed,
        added -> {
          int site = fixed + added;
          double[] at = Arrays.copyOfRange(moved, 3 * site, 3 * site + 3);
          for (int step = 0; step < WEISZFELD_STEPS && starts[site] < starts[site + 1]; step++) {
            double[] next = towardsMedian(site, at);
            at = cells.limit.isSet() ? cheapest(site, at, next) : next;
          }
          System.arraycopy(at, 0, moved, 3 * site, 3);
        });
    return new Catchments(cells, new Sites(moved, open.costs(), open.candidates()), loop);
  }

  /// The best of a point, a target and some points between, each drawn back to reach its cells.
  private double[] cheapest(int site, double[] at, double[] target) {
    double least = chargesAt(site, at);
    double[] tried = target;
    for (int halving = 0; halving < MAX_STEP_HALVINGS; halving++) {
      double[] reaching = withinLimit(site, tried);
      if (chargesAt(site, reaching) < least) {
        return reaching;
      }
      tried = Vec.project(cells.space, Vec.scaled(Vec.plus(at, 1, tried), 0.5));
    }
    return at;
  }

  private double chargesAt(int site, double[] at) {
    double sum = 0;
    for (int member = starts[site]; member < starts[site + 1]; member++) {
      sum +=
          cells.weight(members[member])
              * charge(members[member], cells.squaredChord(members[member], at, 0));
    }
    return sum;
  }

  /// Steps towards the cell that is farthest out of reach, again and again.
  private double[] withinLimit(int site, double[] from) {
    double[] at = from;
    for (int step = 0; step < MAX_PROJECTIONS; step++) {
      int worst = -1;
      double excess = 0;
      for (int member = starts[site]; member < starts[site + 1]; member++) {
        int cell = members[member];
        double beyond = Math.sqrt(cells.squaredChord(cell, at, 0)) - cells.limit.reaching(cell);
        worst = beyond > excess ? cell : worst;
        excess = Math.max(excess, beyond);
      }
      if (worst < 0) {
        break;
      }
      double[] towards =
          Vec.rejection(Vec.plus(cells.placeOf(worst), -1, at), Vec.normal(cells.space, at));
      double length = excess * (1 + (double) step / MAX_PROJECTIONS) + 1e-7 * cells.limit.chord;
      at = Vec.project(cells.space, Vec.plus(at, length, Vec.unit(towards)));
    }
    return at;
  }

  /// The iteration only creeps up on a place that is the median, so the one that pulls hardest is
  /// tested. From a place that is not, the step is Vardi and Zhang's.
  private double[] towardsMedian(int site, double[] at) {
    Pull pull = pullAt(site, at);
    if (pull.strongest >= 0 && cells.reach(pull.strongest) == 0) {
      double[] place = cells.placeOf(pull.strongest);
      if (pullAt(site, place).excess() <= 0 && pull.excess() > 0) {
        return place;
      }
    }
    return pull.excess() <= 0
        ? at
        : Vec.project(
            cells.space,
            Vec.plus(at, OVERRELAXATION * pull.excess() / pull.stiffness, Vec.unit(pull.force)));
  }

  /// @param held the weight at the very point, which resists any move
  @SuppressWarnings("ArrayRecordComponent")
  private record Pull(double[] force, double stiffness, double held, int strongest) {
    double excess() {
      return Math.sqrt(Vec.dot(force, force)) - held * (1 + 1e-9);
    }
  }

  private Pull pullAt(int site, double[] at) {
    var force = new double[3];
    double stiffness = 0;
    double held = 0;
    double greatest = 0;
    int strongest = -1;
    for (int member = starts[site]; member < starts[site + 1]; member++) {
      int cell = members[member];
      if (distances[cell] > radius) {
        continue;
      }
      double square = cells.squaredChord(cell, at, 0) + Vec.square(cells.spread(cell)) / 2;
      if (square == 0) {
        held += cells.weight(cell);
        continue;
      }
      double chord = Math.sqrt(square);
      double pull = cells.weight(cell) / chord * (1 + 3 * cells.bulge(chord) / chord);
      stiffness += pull;
      strongest = pull > greatest ? cell : strongest;
      greatest = Math.max(greatest, pull);
      for (int axis = 0; axis < 3; axis++) {
        force[axis] += pull * (cells.component(cell, axis) - at[axis]);
      }
    }
    return new Pull(Vec.rejection(force, Vec.normal(cells.space, at)), stiffness, held, strongest);
  }
}
