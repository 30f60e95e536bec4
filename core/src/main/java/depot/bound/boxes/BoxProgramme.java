package depot.bound.boxes;

import depot.search.IntList;
import depot.search.cells.CellBalls;
import depot.search.schedule.ParallelLoop;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/// The linear programme of a certificate of boxes: maximise Σy − λz, where no ball touches rows
/// whose weights y add up to over 1, and a row that could be left out weighs at most λ times its
/// demand.
///
/// It takes entropic proximal steps. Each lets the weights grow, and then makes one pass of
/// iterative scaling over a pool of balls, which a [BallSweep] fills. Threads scale without locks,
/// since only the sweep's result counts as proof.
final class BoxProgramme {
  /// A row never falls below this, so that it can come back.
  private static final double MIN_WEIGHT = 1e-5;

  /// Only a row that no candidate touches grows this far.
  private static final double MAX_WEIGHT = 1e6;

  /// A ball with no multiplier leaves the pool once it is lighter than this.
  private static final double MIN_LOAD_IN_POOL = 0.98;

  private static final int ROWS_PER_TASK = 2_048;

  /// The logarithm of the most that a row grows by in one step. A float must hold that.
  private static final double MAX_CUT = 30;

  private static final class Ball {
    final double[] centre;
    final int candidate;
    int[] rows;

    /// Whether its multiplier has reached the most sites that its candidate takes.
    boolean isFull;

    /// What it scales its rows by in one step: exp(−step × its multiplier).
    double scale = 1;

    double load = 1;

    /// Null unless depots have capacities.
    PriceProgramme.@Nullable Shares shares;

    Ball(double[] centre, int candidate, int[] rows) {
      this.candidate = candidate;
      this.centre = centre;
      this.rows = rows;
    }
  }

  private final long allowed;
  private final double maxWeight;
  private final @Nullable PriceProgramme prices;
  private final ParallelLoop loop;
  private final List<Ball> pool = new ArrayList<>();
  private long uncovered;
  private CellBalls rows;
  private double[] weights;

  /// For each row, the weight that it would have with no cap, and then its cap.
  private float[] state = new float[0];

  /// For each row, what the last steps began by scaling it.
  private double[] shrinkage = new double[0];

  private double price;
  private double step = 1;
  private double chord;

  /// @param price λ, for each thousandth of demand
  /// @param allTouched whether some ball touches each row
  BoxProgramme(
      CellBalls rows,
      double[] weights,
      long uncovered,
      double price,
      boolean allTouched,
      @Nullable PriceProgramme prices,
      ParallelLoop loop) {
    this.prices = prices;
    this.rows = rows;
    this.weights = weights;
    this.allowed = uncovered;
    this.uncovered = BoxWeights.attainable(rows.boxes().weights(), allowed);
    this.price = price;
    this.maxWeight = allTouched ? 1 : MAX_WEIGHT;
    this.loop = loop;
    Arrays.setAll(weights, row -> Math.min(weights[row], cap(row)));
  }

  CellBalls rows() {
    return rows;
  }

  double[] weights() {
    return weights;
  }

  /// The sum of the multipliers of the balls that touch a row: the share of it that the dual
  /// covers.
  double coveredShare(int row) {
    return Math.clamp(1 - StrictMath.log(shrinkage[row]) / step, 0, 1);
  }

  double price() {
    return price;
  }

  /// The candidates that the dual opens as often as it may. Their balls may hold more than 1, and
  /// the excess counts against the total.
  BitSet fullCandidates() {
    var full = new BitSet();
    pool.stream().filter(ball -> ball.isFull).forEach(ball -> full.set(ball.candidate));
    return full;
  }

  void add(List<BallSweep.Violation> found) {
    pool.removeIf(ball -> ball.scale >= 1 && ball.load < MIN_LOAD_IN_POOL);
    int first = pool.size();
    // A second ball at a candidate would double its limit.
    var limited = new BitSet();
    pool.stream()
        .filter(ball -> openings(ball) < Integer.MAX_VALUE)
        .forEach(ball -> limited.set(ball.candidate));
    List<BallSweep.Violation> violations =
        found.stream().filter(it -> it.candidate() < 0 || !limited.get(it.candidate())).toList();
    violations.forEach(it -> pool.add(new Ball(it.centre(), it.candidate(), it.rows())));
    if (prices != null) {
      loop.forEach(
          violations.size(),
          i ->
              pool.get(first + i).shares =
                  prices.sharesOf(
                      violations.get(i).centre(), chord, violations.get(i).candidate()));
    }
  }

  /// Keeps the balls' centres and multipliers. Call [#resizeBalls] next.
  void replaceRows(CellBalls others, double[] theirWeights) {
    rows = others;
    uncovered = BoxWeights.attainable(rows.boxes().weights(), allowed);
    weights = theirWeights;
  }

  void resizeBalls(double chord) {
    this.chord = chord;
    if (prices != null) {
      prices.resize(chord, loop);
    }
    loop.forEach(
        pool.size(),
        IntList::new,
        (near, ball) -> {
          rows.near(pool.get(ball).centre, chord, Double.POSITIVE_INFINITY, near);
          pool.get(ball).rows = near.toArray();
          PriceProgramme.Shares shares = pool.get(ball).shares;
          if (shares != null) {
            shares.resize(pool.get(ball).centre, chord);
          }
        });
    loop.countWork(10 * entries());
  }

  /// @param excluded the rows that must have no weight
  void solve(int steps, double stepSize, IntPredicate excluded) {
    double power = stepSize / step;
    step = stepSize;
    var growth = new double[rows.size()];
    Arrays.fill(growth, StrictMath.exp(step));
    if (prices != null) {
      prices.begin(step);
      // A row that takes several depots counts for each.
      forEachRow(row -> {
        if (rows.weight(row) > prices.capacity()) {
          growth[row] =
              StrictMath.exp(
                  Math.min(MAX_CUT, step * Math.ceilDiv(rows.weight(row), prices.capacity())));
        }
      });
    }
    loop.forEach(
        pool.size(),
        index -> {
          Ball ball = pool.get(index);
          if (ball.scale < 1) {
            ball.scale = StrictMath.pow(ball.scale, power);
            if (ball.shares != null) {
              ball.shares.cut(-StrictMath.log(ball.scale));
            }
            for (int row : ball.rows) {
              growth[row] *= ball.scale;
            }
          }
        });
    shrinkage = growth.clone();
    state = new float[2 * rows.size()];
    for (int done = 0; done < steps; done++) {
      forEachRow(row -> {
        weights[row] = Math.min(Math.max(weights[row], MIN_WEIGHT), cap(row));
        state[2 * row] = (float) (weights[row] * growth[row]);
        state[2 * row + 1] = excluded.test(row) ? 0 : (float) cap(row);
      });
      loop.forEach(pool.size(), ball -> project(pool.get(ball)));
      movePrice();
      if (prices != null) {
        prices.endStep(loop);
      }
      forEachRow(row -> {
        growth[row] = state[2 * row] / weights[row];
        weights[row] = excluded.test(row) ? 0 : Math.min(state[2 * row], cap(row));
      });
    }
    loop.countWork(steps * (2 * entries() + 30L * rows.size()));
  }

  private long entries() {
    return pool.stream()
        .mapToLong(ball -> ball.rows.length + (ball.shares == null ? 0L : 3L * ball.shares.size()))
        .sum();
  }

  private void forEachRow(IntConsumer task) {
    loop.forEach(
        Math.ceilDiv(rows.size(), ROWS_PER_TASK),
        block -> {
          int end = Math.min(rows.size(), (block + 1) * ROWS_PER_TASK);
          for (int row = block * ROWS_PER_TASK; row < end; row++) {
            task.accept(row);
          }
        });
  }

  private double cap(int row) {
    return rows.weight(row) > uncovered ? maxWeight : Math.min(maxWeight, price * rows.weight(row));
  }

  private int openings(Ball ball) {
    return prices == null ? Integer.MAX_VALUE : prices.openings(ball.candidate);
  }

  private void project(Ball ball) {
    float[] all = state;
    float load = 0;
    for (int row : ball.rows) {
      load += Math.min(all[2 * row], all[2 * row + 1]);
    }
    ball.load = load;
    double maxCut = step * openings(ball);
    double leastScale = openings(ball) == Integer.MAX_VALUE ? 0 : StrictMath.exp(-maxCut);
    double scale = load <= ball.scale ? 1 : Math.max(leastScale, ball.scale / load);
    if (ball.shares != null && ball.shares.size() > 0) {
      scale = StrictMath.exp(-ball.shares.project(-StrictMath.log(ball.scale), maxCut, load));
      ball.load = ball.shares.lastLoad;
    }
    ball.isFull = leastScale > 0 && scale <= leastScale;
    if (scale != ball.scale) {
      float factor = (float) (scale / ball.scale);
      ball.scale = scale;
      for (int row : ball.rows) {
        all[2 * row] *= factor;
      }
    }
  }

  /// An implicit step for log λ, by Newton's method. A row's excess over its cap says what share of
  /// it the dual leaves out, and λ rises while those shares come to over z.
  private void movePrice() {
    var excess = new double[rows.size()];
    forEachRow(row -> {
      double ratio = Math.min(state[2 * row], maxWeight) / (price * rows.weight(row));
      boolean capped = rows.weight(row) <= uncovered && state[2 * row + 1] > 0;
      // Near 1, where it matters, this is the logarithm.
      excess[row] = capped ? 2 * (ratio - 1) / (ratio + 1) : -2;
    });
    double change = -step;
    for (int iteration = 0; iteration < 4 && uncovered > 0; iteration++) {
      double sum = -step * uncovered;
      double slope = (double) uncovered;
      for (int row = 0; row < excess.length; row++) {
        if (excess[row] > change) {
          sum += excess[row] * rows.weight(row);
          slope += (double) rows.weight(row);
        }
      }
      change = sum / slope;
    }
    price = Math.clamp(price * StrictMath.exp(change), MIN_WEIGHT / (uncovered + 1), MAX_WEIGHT);
  }
}
