package depot.verify.lemma;

import depot.plan.DiscKernel;
import java.util.Arrays;
import java.util.stream.DoubleStream;

/// An even quadratic B-spline of the distance from the origin, on knots `step` apart. Past the
/// table, the last coefficient repeats.
///
/// A derivative of a B-spline is a mean of the differences of its coefficients, so the largest
/// difference over some cells bounds it there.
public record RadialSpline(double step, double[] coefficients) {
  /// A kernel as a function. It falls to zero past its table.
  public static RadialSpline of(DiscKernel kernel) {
    DoubleStream values = kernel.coefficients().stream().mapToDouble(c -> c * DiscKernel.UNIT);
    return new RadialSpline(
        (kernel.size() + 1) / (kernel.coefficients().size() - 0.5),
        DoubleStream.concat(values, DoubleStream.of(0)).toArray());
  }

  public double at(double distance) {
    double x = distance / step;
    int cell = cell(x);
    return blend(
        coefficient(cell - 1), coefficient(cell), coefficient(cell + 1), Math.min(1, x - cell));
  }

  public double slopeAt(double distance) {
    double x = distance / step;
    int cell = cell(x);
    double fraction = Math.min(1, x - cell);
    return slopeAtKnot(cell) * (1 - fraction) + slopeAtKnot(cell + 1) * fraction;
  }

  /// The distance from which the spline is constant.
  public double end() {
    return coefficients.length * step;
  }

  /// A bound on its value.
  public double max() {
    return Arrays.stream(coefficients).max().orElseThrow();
  }

  /// A bound on |g′(d)| for d in `[from, to]`.
  public double maxSlope(double from, double to) {
    double max = 0;
    for (int knot = cell(from / step); knot <= cell(to / step) + 1; knot++) {
      max = Math.max(max, Math.abs(slopeAtKnot(knot)));
    }
    return max;
  }

  /// A bound on 0, g″(d) and g′(d)/d for d in `[from, to]`. The last two are the eigenvalues of the
  /// Hessian of g(|x|).
  public double maxCurvature(double from, double to) {
    double max = 0;
    for (int cell = cell(from / step); cell <= cell(to / step); cell++) {
      double before = slopeAtKnot(cell);
      double after = slopeAtKnot(cell + 1);
      max = Math.max(max, (after - before) / step);
      // On the first cell, g′/d equals g″.
      if (cell > 0) {
        max = Math.max(max, Math.max(before, after) / (cell * step));
      }
    }
    return max;
  }

  /// The value of a quadratic B-spline at a fraction of the way across a cell.
  static double blend(double before, double own, double after, double fraction) {
    double rest = 1 - fraction;
    return before * rest * rest / 2
        + own * (0.5 + fraction * rest)
        + after * fraction * fraction / 2;
  }

  /// The last cell is constant, and stands for all beyond it.
  private int cell(double x) {
    return (int) Math.clamp(x, 0, coefficients.length);
  }

  private double slopeAtKnot(int knot) {
    return (coefficient(knot) - coefficient(knot - 1)) / step;
  }

  private double coefficient(int index) {
    return coefficients[Math.clamp(index, 0, coefficients.length - 1)];
  }
}
