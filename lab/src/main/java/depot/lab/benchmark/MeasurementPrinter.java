package depot.lab.benchmark;

import depot.lab.benchmark.BenchmarkCluster.Timed;
import java.util.Locale;
import java.util.stream.DoubleStream;

/// Prints measurements.
final class MeasurementPrinter {
  private MeasurementPrinter() {}

  @SuppressWarnings("AnnotateFormatMethod")
  static void print(String format, Object... values) {
    System.out.println(String.format(Locale.ROOT, format, values));
  }

  static void describe(Timed timed) {
    var plan = timed.plan();
    print(
        "  after %.3f s: radius %.6g, bound %.6g, factor %.4f",
        timed.seconds(), plan.radius(), plan.lowerBound(), plan.factor());
    plan.steps()
        .forEach(step ->
            print("    %-10s %7.3f s %,13d bytes", step.name(), step.seconds(), step.bytesMoved()));
  }

  static void spread(String what, DoubleStream seconds) {
    double[] sorted = seconds.sorted().toArray();
    int count = sorted.length;
    if (count > 0) {
      print(
          "%s: p50 %.3f s, p99 %.3f s, worst %.3f s, of %d",
          what,
          sorted[(count - 1) / 2],
          sorted[Math.ceilDiv(count * 99, 100) - 1],
          sorted[count - 1],
          count);
    }
  }
}
