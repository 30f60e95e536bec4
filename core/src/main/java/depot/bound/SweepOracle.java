package depot.bound;

import static depot.bound.Neighbours.below;
import static depot.bound.Neighbours.square;

import depot.bound.Tiling.Tile;
import depot.geometry.Space;
import depot.geometry.Sphere;
import depot.geometry.Vectors;
import java.util.List;
import java.util.SplittableRandom;

/// Finds overloaded balls on a surface, by a [CircleSweep] around each row. A ball is *overloaded*
/// if the rows in it weigh more than 1.
record SweepOracle(Space space, Workers workers) {
  static double X, F = 1, base, A = T.p("al", 0);
  private static final int NUDGES = 12;

  /// Weights that overload no closed ball, and the balls that were overloaded before.
  record Shaved(Weighted rows, Vectors balls) {}

  /// Some of the balls whose load is above `limit`. Rows are swept with a chance in proportion to
  /// their weight: heavy ones do the most harm, and have the fewest neighbours.
  ///
  /// @param share the chance for a row of the mean weight
  Vectors overloaded(Weighted rows, double radius, double share, double limit) {
    double chanceByWeight = share * (1 - A) * rows.size() / rows.total();
    base = share * A;
    return sweep(rows, radius, chanceByWeight, limit, false);
  }

  /// The proof. Each row in turn gives up the excess of the heaviest ball on whose rim it lies.
  /// Weights only fall, so in the end no row with weight left is on the rim of an overloaded ball,
  /// and hence no ball is overloaded. A thread that sees another's weights too late sees more.
  Shaved shave(Weighted rows, double radius) {
    Weighted shaved = rows.rounded();
    return new Shaved(shaved, sweep(shaved, radius, 1 / Weighted.GRAIN, 1, true));
  }

  private Vectors sweep(
      Weighted rows, double radius, double chanceByWeight, double limit, boolean shave) {
    List<Tile> tiles = rows.tiling().tiles();
    double[] values = rows.values();
    double[] weights = rows.weights();
    List<Sweeper> sweepers =
        workers.forEach(
            tiles.size(),
            () -> new Sweeper(radius),
            (sweeper, index) -> {
              Tile tile = tiles.get(index);
              Neighbours near = sweeper.near;
              rows.tiling().gather(tile.box(), sweeper.sweep.reach(), near);
              near.weigh(weights);
              for (int row = tile.from(); row < tile.to(); row++) {
                if (sweeper.random.nextDouble() < base + chanceByWeight * weights[row]) {
                  double load = sweeper.sweep.heaviest(values, row, near, limit);
                  if (load > limit) {
                    sweeper.excess +=
                        (load - 1)
                            * weights[row]
                            / Math.min(1, base + chanceByWeight * weights[row]);
                    sweeper.keep(sweeper.sweep.centre(values, row));
                    if (shave) {
                      weights[row] = Math.max(0, weights[row] - F * (load - limit));
                      near.weigh(weights);
                    }
                  }
                }
              }
            });
    X = sweepers.stream().mapToDouble(s -> s.excess).sum();
    return VectorList.join(space, sweepers.stream().map(sweeper -> sweeper.found).toList());
  }

  private final class Sweeper {
    private final Neighbours near = new Neighbours();
    private final VectorList found = new VectorList();
    private final SplittableRandom random = workers.random().split();
    private final CircleSweep sweep;
    private final double squaredChord;
    double excess;
    private int[] rim = new int[0];

    Sweeper(double radius) {
      sweep = new CircleSweep(space, radius);
      squaredChord = square(space.toChord(radius));
    }

    /// A swept ball has two rows on its very rim, and would lose them as soon as the radius shrank.
    /// So its centre takes ever shorter steps towards its farthest row, and stays where it did
    /// best.
    void keep(double[] centre) {
      int count = selectRim(centre);
      double[] at = {near.local(centre, 0, 0), near.local(centre, 0, 1), near.local(centre, 0, 2)};
      double[] best = at.clone();
      double least = Double.POSITIVE_INFINITY;
      double step = 0.006;
      for (int nudge = 0; nudge < NUDGES && count > 0; nudge++, step *= 0.8) {
        int farthest = farthest(at, count);
        if (squaredChord(farthest, at) < least) {
          least = squaredChord(farthest, at);
          System.arraycopy(at, 0, best, 0, at.length);
        }
        stepTowards(farthest, at, step, centre);
      }
      found.add(near.global(best));
    }

    private int selectRim(double[] centre) {
      rim = rim.length < near.size ? new int[2 * near.size] : rim;
      double[] squares = near.squaredChords(centre, 0);
      int count = 0;
      for (int i = 0; i < near.size; i++) {
        rim[count] = i;
        count +=
            below(squares[i], squaredChord * (1 + 1e-7)) & below(0.94 * squaredChord, squares[i]);
      }
      return count;
    }

    private int farthest(double[] at, int count) {
      int farthest = rim[0];
      for (int j = 1; j < count; j++) {
        farthest = squaredChord(rim[j], at) > squaredChord(farthest, at) ? rim[j] : farthest;
      }
      return farthest;
    }

    private double squaredChord(int i, double[] at) {
      return square(near.x[i] - at[0]) + square(near.y[i] - at[1]) + square(near.z[i] - at[2]);
    }

    /// On the sphere, the step keeps to the tangent plane at `centre`.
    private void stepTowards(int i, double[] at, double step, double[] centre) {
      double[] towards = {near.x[i] - at[0], near.y[i] - at[1], near.z[i] - at[2]};
      double outwards =
          space == Space.GEO
              ? (towards[0] * centre[0] + towards[1] * centre[1] + towards[2] * centre[2])
                  / square(Sphere.RADIUS_METRES)
              : 0;
      for (int axis = 0; axis < centre.length; axis++) {
        at[axis] += step * (towards[axis] - outwards * centre[axis]);
      }
    }
  }
}
