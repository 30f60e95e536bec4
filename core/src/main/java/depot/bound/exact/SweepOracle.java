package depot.bound.exact;

import depot.bound.lp.FeasibleWeights;
import depot.bound.tiling.Neighbours;
import depot.bound.tiling.Tiling.Tile;
import depot.bound.tiling.WeightedTiling;
import depot.geometry.Space;
import depot.search.schedule.ParallelLoop;
import depot.spatial.Vectors;
import depot.spatial.Vectors.VectorList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.ObjIntConsumer;

/// Finds overloaded balls on a surface, by a [MaxWeightDisc] around each row.
public record SweepOracle(Space space, ParallelLoop loop) implements SeparationOracle {
  /// Measured: convergence loses about this share of the weight that lies above the limit.
  private static final double EXPECTED_LOSS_SHARE = 0.34;

  /// Gathering the neighbours of a tile takes about as long as this many sweeps.
  private static final int SWEEPS_PER_GATHER = 3;

  /// Rows are swept with a chance in proportion to their weight: heavy ones do the most harm, and
  /// have the fewest neighbours.
  ///
  /// @param share the chance for a row of the mean weight
  @Override
  public Separation separate(WeightedTiling rows, double radius, double share, double limit) {

    double chanceByWeight = share * rows.size() / rows.total();
    List<Sweeper> done =
        sweep(
            rows,
            radius,
            (sweeper, row) -> {
              double weight = rows.weights()[row];
              double chance = Math.min(1, chanceByWeight * weight);
              boolean swept = sweeper.random.nextDouble() < chance;
              sweeper.count(1, swept);
              if (swept) {
                sweeper.excess += sweeper.excess(row, limit) * weight / chance;
              }
            });
    double excess = done.stream().mapToDouble(sweeper -> sweeper.excess).sum();
    long pairs = done.stream().mapToLong(sweeper -> sweeper.pairs).sum();
    long pairsSwept = done.stream().mapToLong(sweeper -> sweeper.pairsSwept).sum();
    return new Separation(
        balls(done), EXPECTED_LOSS_SHARE * excess, (1.0 + pairsSwept) / (1 + pairs));
  }

  /// The proof. Each row in turn gives up the excess of the heaviest ball on whose boundary it
  /// lies. Weights only fall, so in the end no row with weight left is on the boundary of an
  /// overloaded ball, and hence no ball is overloaded. A thread that reads a stale weight reads a
  /// higher one, which is safe.
  @Override
  public FeasibleWeights makeFeasible(WeightedTiling rows, double radius) {
    WeightedTiling feasible = rows.rounded();
    double[] weights = feasible.weights();
    List<Sweeper> done =
        sweep(
            feasible,
            radius,
            (sweeper, row) -> {
              double excess = weights[row] > 0 ? sweeper.excess(row, 1) : 0;
              if (excess > 0) {
                weights[row] = Math.max(0, weights[row] - excess);
                sweeper.near.readWeights(weights);
              }
            });
    return new FeasibleWeights(feasible, balls(done));
  }

  private List<Sweeper> sweep(WeightedTiling rows, double radius, ObjIntConsumer<Sweeper> visit) {
    List<Tile> tiles = rows.tiling().tiles();
    return loop.forEach(
        tiles.size(),
        () -> new Sweeper(rows, radius),
        (sweeper, index) -> {
          Tile tile = tiles.get(index);
          rows.tiling().gather(tile.box(), sweeper.sweep.reach(), sweeper.near);
          sweeper.near.readWeights(rows.weights());
          sweeper.count(SWEEPS_PER_GATHER, true);
          loop.countWork(20L * SWEEPS_PER_GATHER * sweeper.near.size);
          for (int row = tile.from(); row < tile.to(); row++) {
            visit.accept(sweeper, row);
          }
        });
  }

  private Vectors balls(List<Sweeper> sweepers) {
    return VectorList.join(space, sweepers.stream().map(sweeper -> sweeper.found).toList());
  }

  private final class Sweeper {
    private final Neighbours near = new Neighbours();
    private final VectorList found = new VectorList();
    private final SplittableRandom random = loop.random().split();
    private final double[] rows;
    private final MaxWeightDisc sweep;
    private final BallCentring centring;
    private double excess;
    private long pairs;
    private long pairsSwept;

    Sweeper(WeightedTiling rows, double radius) {
      this.rows = rows.values();
      this.sweep = new MaxWeightDisc(space, radius);
      this.centring = new BallCentring(space, radius, near);
    }

    /// Counts the pairs of rows that a proof would handle, and those that were handled now.
    void count(int sweeps, boolean done) {
      pairs += (long) sweeps * near.size;
      pairsSwept += done ? (long) sweeps * near.size : 0;
    }

    /// Keeps the row's heaviest ball if its weight is above the limit, and returns the weight less
    /// 1.
    double excess(int row, double limit) {
      loop.countWork(500 + 20L * near.size);
      double weight = sweep.maxWeight(rows, row, near, limit);
      if (weight <= limit) {
        return 0;
      }
      found.add(centring.centred(sweep.centre(rows, row)));
      return weight - 1;
    }
  }
}
