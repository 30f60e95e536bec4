package depot.verify.lemma;

import depot.plan.DiscKernel;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.NoSuchElementException;
import java.util.Scanner;
import java.util.stream.IntStream;

/// A kernel with the auxiliary functions that prove the [CoveringLemma] for it, as `kernels.txt`
/// lists them. Numbers are separated by white space, and `#` begins a comment.
///
/// ```
/// kernel R N S C nk ng ns nl
/// K  nk integers, in units of 1e-5                   the kernel itself
/// g  ng + 3 integers, in units of 1e-6               the vertex function; knots S/ng apart
/// A  (ns + 2)² (nl + 2) integers, in units of 1e-6   the edge function; knots S/ns and 1/nl apart
/// ```
public final class KernelTable {
  private static final double TABLE_UNIT = 1e-6;

  /// These ranges keep every rounding error of the proof under [CoveringLemma#TOLERANCE].
  private static final double MAX_COEFFICIENT = 4;

  private static final int MIN_COUNT = 3;
  private static final int MAX_COUNT = 64;
  private static final double MAX_RING_RADIUS = 8;

  private final DiscKernel kernel;

  /// N: the *ring* is the regular N-gon of circumradius S about the disc's centre.
  final int ringSides;

  /// S.
  final double ringRadius;

  /// C: centres farther out than this are pulled in to it.
  final double clampRadius;

  final RadialSpline vertexFunction;
  final EdgeSpline edgeFunction;

  private KernelTable(Scanner in) {
    expect(in, "kernel");
    double size = in.nextDouble();
    ringSides = count(in);
    ringRadius = in.nextDouble();
    clampRadius = in.nextDouble();
    int kernelCount = count(in);
    int vertexSteps = count(in);
    int edgeSteps = count(in);
    int lengthSteps = count(in);
    if (!(size > 0
        && size <= MAX_RING_RADIUS
        && ringRadius >= 1
        && ringRadius <= MAX_RING_RADIUS)) {
      throw new IllegalArgumentException(
          "the size %s or the ring's radius %s is out of range".formatted(size, ringRadius));
    }
    kernel =
        new DiscKernel(
            size, IntStream.of(integers(in, "K", kernelCount, DiscKernel.UNIT)).boxed().toList());
    vertexFunction = new RadialSpline(ringRadius / vertexSteps, table(in, "g", vertexSteps + 3));
    double[] edges = table(in, "A", (edgeSteps + 2) * (edgeSteps + 2) * (lengthSteps + 2));
    edgeFunction = new EdgeSpline(ringRadius / edgeSteps, edgeSteps, lengthSteps, edges);
  }

  /// @throws IllegalArgumentException if the text is malformed, or two kernels have one size
  public static List<KernelTable> parse(String text) {
    var tables = new ArrayList<KernelTable>();
    try (var in = new Scanner(text.replaceAll("#[^\n]*", "")).useLocale(Locale.ROOT)) {
      do {
        tables.add(new KernelTable(in));
      } while (in.hasNext());
    } catch (NoSuchElementException e) {
      throw new IllegalArgumentException(
          "kernel %s is incomplete, or holds something that is not a number"
              .formatted(tables.size() + 1),
          e);
    }
    if (tables.stream().map(table -> table.kernel.size()).distinct().count() < tables.size()) {
      throw new IllegalArgumentException("two kernels have the same size");
    }
    return tables;
  }

  public DiscKernel kernel() {
    return kernel;
  }

  private static double[] table(Scanner in, String name, int count) {
    return IntStream.of(integers(in, name, count, TABLE_UNIT))
        .mapToDouble(value -> value * TABLE_UNIT)
        .toArray();
  }

  private static int[] integers(Scanner in, String name, int count, double unit) {
    expect(in, name);
    int[] values = IntStream.generate(in::nextInt).limit(count).toArray();
    if (IntStream.of(values).anyMatch(value -> Math.abs(value * unit) >= MAX_COEFFICIENT)) {
      throw new IllegalArgumentException("a coefficient of %s is out of range".formatted(name));
    }
    return values;
  }

  private static int count(Scanner in) {
    int count = in.nextInt();
    if (count < MIN_COUNT || count > MAX_COUNT) {
      throw new IllegalArgumentException(
          "the count %s is not from %s to %s".formatted(count, MIN_COUNT, MAX_COUNT));
    }
    return count;
  }

  private static void expect(Scanner in, String word) {
    String found = in.next();
    if (!found.equals(word)) {
      throw new IllegalArgumentException("expected '%s', but found '%s'".formatted(word, found));
    }
  }
}
