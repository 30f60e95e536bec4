package depot.verify;

import static org.assertj.core.api.Assertions.assertThat;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.geometry.Sphere;
import depot.plan.Certificate;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CertificateCheckTest {
  private static final double QUARTER_TURN = 90 * Sphere.METRES_PER_DEGREE;

  @ParameterizedTest
  @CsvSource({"2, 1e-6", "3, 1e-4", "4, 1e-4"})
  void agreesWithBruteForceInEuclideanSpace(int axes, double margin) {
    for (int seed = 0; seed < 40; seed++) {
      var random = new SplittableRandom(seed);
      int size = 3 + random.nextInt(7);
      // Whole numbers, so that they survive the move to 1e15, and often tie or coincide.
      double[] near = random.ints((long) size * axes, 0, 9).asDoubleStream().toArray();
      double[] far = Arrays.stream(near).map(value -> value / 4 - 1e15).toArray();
      var rows = new Points(Space.euclidean(axes), near);
      long[] weights = random.longs(size, 1, 6).toArray();
      int k = 1 + random.nextInt(3);
      double best = BruteForceBalls.bestBound(rows, weights, k);

      assertProvesExactly(best, margin, rows, weights, k);
      assertProvesExactly(best / 4, margin, new Points(rows.space(), far), weights, k);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "39, 41, -101, -99",
    "89.99, 90, -180, 180",
    "-90, -80, -180, 180",
    "-0.0001, 0.0001, 179.9999, 180.0001",
    "-90, 90, -180, 180"
  })
  void agreesWithBruteForceOnTheSphere(double south, double north, double west, double east) {
    for (int seed = 0; seed < 40; seed++) {
      var random = new SplittableRandom(seed);
      var rows = new Points.Builder(Space.GEO);
      for (int row = 3 + random.nextInt(9); row > 0; row--) {
        double longitude = Math.IEEEremainder(random.nextDouble(west, east), 360);
        rows.add(new double[] {random.nextDouble(south, north), longitude}, 0);
      }
      long[] weights = random.longs(rows.size(), 1, 6).toArray();
      int k = 1 + random.nextInt(3);

      assertProvesExactly(
          BruteForceBalls.bestBound(rows.build(), weights, k), 1e-6, rows.build(), weights, k);
    }
  }

  /// So small a part of the sphere is a plane, where brute force is exact.
  @ParameterizedTest
  @CsvSource({"0, 0, 1e-90", "0, 0, 1e-9", "60, 100, 0x1p-44", "-60, 180, 0x1p-44"})
  void agreesWithBruteForceFarBelowAMillimetre(double latitude, double longitude, double step) {
    double metres = step * Sphere.METRES_PER_DEGREE;
    for (int seed = 0; seed < 20; seed++) {
      var random = new SplittableRandom(seed);
      var rows = new Points.Builder(Space.GEO);
      var plane = new Points.Builder(Space.EUCLIDEAN_2);
      for (int row = 3 + random.nextInt(6); row > 0; row--) {
        int north = random.nextInt(-9, 9);
        int east = random.nextInt(-9, 9);
        double wrapped = Math.IEEEremainder(longitude + east * step, 360);
        rows.add(new double[] {latitude + north * step, wrapped}, 0);
        plane.add(new double[] {north, east * Math.cos(Math.toRadians(latitude))}, 0);
      }
      long[] weights = random.longs(rows.size(), 1, 6).toArray();
      int k = 1 + random.nextInt(3);
      double best = metres * BruteForceBalls.bestBound(plane.build(), weights, k);

      assertProvesExactly(best, 1e-6, rows.build(), weights, k);
    }
  }

  @Test
  void theCornersOfAnOctahedronNeedMoreThanAHemisphere() {
    Points rows = Points.of(Space.GEO, 90, 0, -90, 0, 0, 0, 0, 90, 0, 180, 0, -90);
    double best = Math.acos(-1 / Math.sqrt(3)) * Sphere.RADIUS_METRES;

    assertProvesExactly(best, 1e-6, rows, ones(6), 1);
    assertThat(proves(3 * QUARTER_TURN, rows, ones(6), 1)).isFalse();
  }

  @Test
  void witnessesMayBeExactlyADiameterApart() {
    assertProvesExactly(1, 0, Points.of(Space.EUCLIDEAN_2, 1e15, 0, 1e15 + 2, 0, 0, 0), ones(3), 2);
    assertProvesExactly(QUARTER_TURN, 0, Points.of(Space.GEO, 90, 5, -90, 7), ones(2), 1);
    assertProvesExactly(
        1e-13 * QUARTER_TURN / 90, 0, Points.of(Space.GEO, 1e-13, 77, -1e-13, 77), ones(2), 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4})
  void unequalWeightsOnATightPairStillFinish(int axes) {
    var coordinates = new double[3 * axes];
    Arrays.fill(coordinates, axes, 2 * axes, 1);
    Arrays.fill(coordinates, 2 * axes, 3 * axes, 1e15);

    assertProvesExactly(
        Math.sqrt(axes) / 2,
        1e-7,
        new Points(Space.euclidean(axes), coordinates),
        new long[] {4, 2, 5},
        2);
  }

  /// Between such clumps, most regions are ruled out by the hull of their rows.
  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void agreesWithBruteForceOnRowsInTinyClumps(int axes) {
    for (int seed = 0; seed < 20; seed++) {
      var random = new SplittableRandom(seed);
      int size = 10 + random.nextInt(3);
      double[] clumps = random.doubles((2L + random.nextInt(3)) * axes, -1, 1).toArray();
      double width = Math.pow(10, -random.nextDouble(3, 7));
      var coordinates = new double[(size + 1) * axes];
      for (int at = 0; at < size * axes; at++) {
        coordinates[at] = clumps[at % clumps.length] + width * random.nextDouble();
      }
      coordinates[size * axes] = 100;
      long[] weights = random.longs(size + 1, 1, 6).toArray();
      weights[size] = Arrays.stream(weights, 0, size).sum() / 2;
      var rows = new Points(Space.euclidean(axes), coordinates);
      double best = BruteForceBalls.bestBound(rows, weights, 2);

      assertThat(proves(best * (1 - 1e-8), rows, weights, 2)).as("seed %s", seed).isTrue();
      assertThat(proves(best * (1 + 1e-8), rows, weights, 2)).as("seed %s", seed).isFalse();
    }
  }

  @Test
  void oneHeavyRowAmongThousandsIsFound() {
    int side = 70;
    double[] lattice =
        IntStream.range(0, 2 * side * side)
            .mapToDouble(i -> i % 2 == 0 ? i / 2 % side : i / 2 / side)
            .toArray();
    var rows = new Points(Space.EUCLIDEAN_2, lattice);
    long[] weights = ones(rows.size());
    // A ball of radius 0.9 holds at most the four corners of a square.
    int k = rows.size() / 4 - 1;

    assertThat(proves(0.9, rows, weights, k)).isTrue();
    weights[3_333]++;
    assertThat(proves(0.9, rows, weights, k)).isFalse();
  }

  @Test
  void emptyAndOverflowingCertificatesProveNothing() {
    Points two = Points.of(Space.EUCLIDEAN_2, 0, 0, 9, 9);

    assertThat(proves(0, Points.of(Space.GEO), ones(0), 1)).isTrue();
    assertThat(proves(1, Points.of(Space.GEO), ones(0), 1)).isFalse();
    assertThat(proves(1, two, ones(2), 2)).isFalse();
    assertThat(proves(1, two, new long[] {Long.MAX_VALUE, 5}, 1)).isFalse();
    assertThat(proves(Double.MAX_VALUE, two, new long[] {1, 5}, 1)).isFalse();
    assertThat(proves(Double.MIN_VALUE, two, new long[] {1, 5}, 2)).isFalse();
  }

  private static void assertProvesExactly(
      double best, double margin, Points rows, long[] weights, int k) {
    String input =
        "%s, weights %s, k = %s, best %s".formatted(rows, Arrays.toString(weights), k, best);
    assertThat(proves(best * (1 - margin), rows, weights, k)).as(input).isTrue();
    assertThat(proves(best == 0 ? 1e-3 : best * (1 + 1e-6), rows, weights, k)).as(input).isFalse();
  }

  private static boolean proves(double bound, Points rows, long[] weights, int k) {
    return CertificateCheck.objection(new Certificate(rows, weights, bound), k, 2).isEmpty();
  }

  private static long[] ones(int size) {
    var ones = new long[size];
    Arrays.fill(ones, 1);
    return ones;
  }
}
