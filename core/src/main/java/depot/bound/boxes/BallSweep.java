package depot.bound.boxes;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.geometry.Sphere;
import depot.search.IntList;
import depot.search.cells.CellBalls;
import depot.search.schedule.ParallelLoop;
import depot.spatial.BoundingBox;
import depot.spatial.CellBoxes;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ForkJoinTask;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// Lowers the weights of rows until those that any one ball touches add up to at most 1. That is
/// both the proof of a certificate and the separation oracle of its programme.
///
/// It is branch and bound over rectangles of centres. Where a rectangle is too small to halve and
/// the rows that its balls may touch are still too heavy, those rows are scaled down. Weights only
/// fall, so a rectangle that has passed stays valid, whatever other threads do.
final class BallSweep {
  private static final VarHandle WEIGHT = MethodHandles.arrayElementVarHandle(double[].class);

  /// A sum that is within this of 1 passes. [BoxProgramme] allows for it.
  private static final double LIMIT = 1 + 1e-10;

  private static final int MIN_ROWS_TO_FORK = 400;

  /// A ball that was too heavy.
  ///
  /// @param candidate at which it is centred, or −1
  @SuppressWarnings("ArrayRecordComponent")
  record Violation(double[] centre, int[] rows, int candidate) {}

  private final CellBalls rows;
  private final Space space;
  private final double[] weights;
  private final @Nullable CellPrices prices;
  private final double chord;
  private final double resolution;
  private final double reportedLoad;
  private final ParallelLoop loop;

  /// @param prices null unless depots have capacities. What a ball earns leaves less for its rows
  /// @param resolution a rectangle within this chord of its middle is not halved
  /// @param reportedLoad lighter balls are mended, but not returned
  BallSweep(
      CellBalls rows,
      double[] weights,
      @Nullable CellPrices prices,
      double chord,
      double resolution,
      double reportedLoad,
      ParallelLoop loop) {
    this.rows = rows;
    this.space = rows.boxes().space();
    this.weights = weights;
    this.prices = prices;
    this.chord = chord;
    this.resolution = resolution;
    this.reportedLoad = reportedLoad;
    this.loop = loop;
  }

  /// For balls centred at some candidates.
  List<Violation> at(Points centres) {
    loop.countWork(2_000L * centres.size());
    return loop
        .forEach(
            centres.size(),
            Search::new,
            (search, centre) -> search.mendAt(CellBalls.vectorOf(centres, centre), centre))
        .stream()
        .flatMap(search -> search.found.stream())
        .toList();
  }

  /// After [#at]: what the balls of full candidates, which it has passed over, hold beyond 1, once
  /// for each site that they take.
  double excessAt(Points centres) {
    CellPrices priced = prices;
    if (priced == null) {
      return 0;
    }
    int[] full =
        IntStream.range(0, centres.size())
            .filter(at -> priced.isFull(at) && priced.openings(at) > 0)
            .toArray();
    return loop
        .map(
            full.length,
            i -> {
              double[] centre = CellBalls.vectorOf(centres, full[i]);
              var near = new IntList();
              rows.near(centre, chord, Double.POSITIVE_INFINITY, near);
              double held =
                  priced.earningsAt(full[i], centre)
                      + IntStream.of(near.toArray()).mapToDouble(row -> weights[row]).sum();
              return priced.openings(full[i]) * Math.max(0, held - 1);
            })
        .stream()
        .mapToDouble(excess -> excess)
        .sum();
  }

  /// For balls centred anywhere. On the plane, a centre only comes nearer to every row by moving to
  /// the box around them.
  List<Violation> anywhere() {
    double[] corners =
        space == Space.GEO
            ? CellBoxes.everywhere(space).corners()
            : DoubleStream.concat(
                    DoubleStream.of(rows.boxes().corners()),
                    prices == null ? DoubleStream.empty() : DoubleStream.of(prices.corners()))
                .toArray();
    BoundingBox box = BoundingBox.around(corners, 2, 0, corners.length / 2);
    var search = new Search();
    search.undecided = IntStream.range(0, rows.size()).filter(row -> weights[row] > 0).toArray();
    if (search.undecided.length > 0) {
      search.run(
          new Rectangle(span(box.low()[0], box.high()[0]), span(box.low()[1], box.high()[1])),
          prices == null ? null : prices.everywhere());
    }
    return search.found;
  }

  /// A range of one coordinate. On the sphere it has the sine and cosine of its middle.
  private record Span(double low, double middle, double high, double sine, double cosine) {
    double half() {
      return Math.max(middle - low, high - middle);
    }
  }

  private Span span(double low, double high) {
    double middle = (low + high) / 2;
    return space == Space.GEO
        ? new Span(low, middle, high, Sphere.sin(middle), Sphere.cos(middle))
        : new Span(low, middle, high, 0, 0);
  }

  private final class Rectangle {
    final Span first;
    final Span second;
    final double x;
    final double y;
    final double z;
    final double spread;
    final boolean splitsFirst;

    Rectangle(Span first, Span second) {
      this.first = first;
      this.second = second;
      boolean geo = space == Space.GEO;
      x = geo ? Sphere.RADIUS_METRES * first.cosine * second.cosine : first.middle;
      y = geo ? Sphere.RADIUS_METRES * first.cosine * second.sine : second.middle;
      z = geo ? Sphere.RADIUS_METRES * first.sine : 0;
      double height = first.half();
      // A cosine changes no faster than its angle.
      double width = second.half() * (geo ? Math.min(1, first.cosine + Math.toRadians(height)) : 1);
      spread = Math.sqrt(height * height + width * width) * (geo ? Sphere.METRES_PER_DEGREE : 1);
      splitsFirst = height > width;
    }

    boolean canBeHalved() {
      Span longer = splitsFirst ? first : second;
      return spread > resolution && longer.low < longer.middle && longer.middle < longer.high;
    }

    Rectangle half(boolean upper) {
      Span longer = splitsFirst ? first : second;
      Span half = upper ? span(longer.middle, longer.high) : span(longer.low, longer.middle);
      return splitsFirst ? new Rectangle(half, second) : new Rectangle(first, half);
    }
  }

  /// One thread's depth-first search.
  private final class Search {
    final List<Violation> found = new ArrayList<>();

    /// For each rectangle on the path, the rows that only some of its balls touch.
    int[] undecided = new int[0];

    /// The rows that all the balls of the current rectangle touch.
    int[] inside = new int[0];

    private final IntList near = new IntList();
    private long tests;
    private int mended;

    void run(Rectangle all, CellPrices.@Nullable Reach priced) {
      loop.abortIfOver();
      visit(all, priced, 0, undecided.length, inside.length, sum(inside, 0, inside.length));
      loop.countWork(4 * tests);
    }

    void mendAt(double[] centre, int candidate) {
      if (prices != null && prices.isFull(candidate)) {
        return;
      }
      rows.near(centre, chord, Double.POSITIVE_INFINITY, near);
      var ball = new Violation(centre, near.toArray(), candidate);
      int reported = found.size();
      mend(ball, prices == null ? 0 : prices.earningsAt(candidate, centre));
      if (found.size() == reported && prices != null && prices.wasTooDear(candidate)) {
        found.add(ball);
      }
    }

    private void visit(
        Rectangle region,
        CellPrices.@Nullable Reach wider,
        int from,
        int to,
        int insideCount,
        double insideWeight) {
      if (2 * to - from >= undecided.length) {
        undecided = Arrays.copyOf(undecided, 2 * (2 * to - from) + 1);
      }
      if (insideCount + to - from >= inside.length) {
        inside = Arrays.copyOf(inside, 2 * (insideCount + to - from) + 1);
      }
      tests += 10 + to - from;
      int[] stack = undecided;
      int[] sure = inside;
      int end = to;
      int count = insideCount;
      double outer = chord + region.spread;
      double inner = chord - region.spread;
      for (int i = from; i < to; i++) {
        int row = stack[i];
        double square = rows.squaredChord(row, region.x, region.y, region.z);
        double far = outer + rows.reach(row);
        double close = inner + rows.reach(row);
        int maybe = (int) (Double.doubleToRawLongBits(square - far * far) >>> 63);
        int surely = (int) (Double.doubleToRawLongBits(square - close * Math.abs(close)) >>> 63);
        stack[end] = row;
        sure[count] = row;
        end += maybe & ~surely;
        count += surely;
      }
      double weight = insideWeight + sum(sure, insideCount, count);
      double most = weight + sum(stack, to, end);
      CellPrices.Reach priced =
          wider == null || most + wider.earnings <= LIMIT
              ? wider
              : wider.narrowed(region.x, region.y, region.z, region.spread);
      double earnings = priced == null ? 0 : priced.earnings;
      if (most + earnings <= LIMIT) {
        return;
      }
      if ((end == to && (priced == null || priced.isDecided)) || !region.canBeHalved()) {
        int[] touched = Arrays.copyOf(sure, count + end - to);
        System.arraycopy(stack, to, touched, count, end - to);
        mend(new Violation(new double[] {region.x, region.y, region.z}, touched, -1), earnings);
      } else if (end - to >= MIN_ROWS_TO_FORK && region.spread > chord / 8) {
        fork(region, priced, to, end, count);
      } else {
        int before = mended;
        visit(region.half(false), priced, to, end, count, weight);
        visit(
            region.half(true),
            priced,
            to,
            end,
            count,
            mended == before ? weight : sum(inside, 0, count));
      }
    }

    private void fork(
        Rectangle region, CellPrices.@Nullable Reach priced, int from, int to, int insideCount) {
      Search lower = copy(from, to, insideCount);
      Search upper = copy(from, to, insideCount);
      // Only a search's first rectangle forks, since rows and spread fall on the way down.
      undecided = new int[0];
      inside = new int[0];
      ForkJoinTask.invokeAll(
          ForkJoinTask.adapt(() -> lower.run(region.half(false), priced)),
          ForkJoinTask.adapt(() -> upper.run(region.half(true), priced)));
      found.addAll(lower.found);
      found.addAll(upper.found);
      mended++;
    }

    private Search copy(int from, int to, int insideCount) {
      var copy = new Search();
      copy.undecided = Arrays.copyOfRange(undecided, from, to);
      copy.inside = Arrays.copyOf(inside, insideCount);
      return copy;
    }

    private void mend(Violation ball, double earnings) {
      int[] touched = ball.rows;
      double load = sum(touched, 0, touched.length);
      mended++;
      tests += touched.length;
      if (load + earnings <= LIMIT) {
        return;
      }
      double factor = Math.max(0, 1 - earnings) / load;
      for (int row : touched) {
        double old;
        do {
          old = (double) WEIGHT.getVolatile(weights, row);
        } while (!WEIGHT.compareAndSet(weights, row, old, old * factor));
      }
      if (load + earnings > reportedLoad) {
        found.add(ball);
      }
    }

    private double sum(int[] some, int from, int to) {
      double sum = 0;
      for (int i = from; i < to; i++) {
        sum += weights[some[i]];
      }
      return sum;
    }
  }
}
