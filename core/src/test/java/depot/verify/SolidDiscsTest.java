package depot.verify;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Certificate;
import depot.plan.DiscKernel;
import depot.plan.Siting;
import depot.plan.SolidDiscs;
import depot.verify.ScaledDiscs.InvalidDiscException;
import depot.verify.lemma.RadialSpline;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/// The example is a certificate for k = 100 on a lattice of drops across the date line. Weights on
/// its drops alone can prove at most 36,800 m.
class SolidDiscsTest {
  private static final double BOUND = 37_400;
  private static final Space PLANE = Space.named("euclidean:2");
  private static final Points LATTICE = lattice();
  private static final double[][] ROWS = table("certificate.csv");

  private final double[][] discs = table("discs.csv");

  @Test
  void theExampleIsAccepted() {
    assertThat(objections(example(BOUND), 100, null, LATTICE)).isEmpty();
  }

  @Test
  void theExampleHasItsPublishedValues() throws InvalidDiscException {
    var scaled = new ScaledDiscs(example(BOUND), 1);
    assertThat(scaled.scale(0)).isCloseTo(38_187.9147, within(1e-4));
    assertThat(scaled.kernel(0).at(0.5)).isCloseTo(0.68643664, within(1e-8));
    assertThat(scaled.kernel(0).at(2.05)).isCloseTo(0.00079956, within(1e-8));
    long rows = Arrays.stream(example(BOUND).weights()).sum();
    assertThat(rows + scaled.totalWeight(null)).isCloseTo(100_112_765, within(1e-3));
  }

  @Test
  void aRaisedBoundOrAnotherSiteIsRejected() {
    assertTooHeavy(objections(example(BOUND * 1.005), 100, null, LATTICE));
    assertTooHeavy(objections(example(BOUND), 101, null, LATTICE));
  }

  @Test
  void weightMovedBetweenDiscsIsRejected() {
    discs[0][4] += discs[531][4] - 1;
    discs[531][4] = 1;
    assertTooHeavy(objections(example(BOUND), 100, null, LATTICE));
  }

  @Test
  void aHiddenHoleIsRejected() {
    int[] others =
        IntStream.range(0, LATTICE.size())
            .filter(i -> LATTICE.coordinate(i, 0) != 0 || LATTICE.coordinate(i, 1) != 180)
            .toArray();
    assertNotSolid(objections(example(BOUND), 100, null, LATTICE.select(others)));
  }

  @Test
  void aSmallerHoleIsRejected() {
    discs[0][3] = 780;
    assertNotSolid(objections(example(BOUND), 100, null, LATTICE));
  }

  @Test
  void aLargerOrUnknownSizeIsRejected() {
    discs[0][2] = 3;
    assertNotSolid(objections(example(BOUND), 100, null, LATTICE));
    discs[0][2] = 1.1;
    assertThat(objections(example(BOUND), 100, null, LATTICE).getFirst()).contains("no kernel");
  }

  @Test
  void aDiscAsWideAsTheEarthIsRejected() {
    Certificate forged = oneDisc(Points.of(Space.GEO, 0, 0), 3, 20_016_000, BOUND);
    assertThat(objections(forged, 4, null, LATTICE).getFirst()).contains("out of range");
  }

  @Test
  void aFixedDepotTakesItsShareOfTheDiscs() {
    Certificate certificate = oneDisc(Points.of(Space.GEO, 0, 180), 3, 787, BOUND);
    int k = (int) (1 / RadialSpline.of(DiscKernel.PROVED.getLast()).max());
    assertThat(objections(certificate, k, Points.of(Space.GEO, 50, 0), LATTICE)).isEmpty();
    assertTooHeavy(objections(certificate, k, Points.of(Space.GEO, 0, 180), LATTICE));
  }

  @Test
  void candidatesTakeTheWeightOfTheDiscs() {
    Certificate certificate = oneDisc(Points.of(Space.GEO, 0, 180), 0.5, 787, BOUND);
    for (double latitude : new double[] {0, 3}) {
      var siting = new Siting.Among(Points.of(Space.GEO, latitude, 180));
      var check = new CertificateCheck(certificate, 1, siting, null);
      check.accept(LATTICE);
      assertThat(check.objections(1)).hasSize(latitude == 0 ? 1 : 0);
    }
  }

  /// Seven unit balls cover a disc of radius 2, and 19 one of radius √13, with nothing to spare.
  @Test
  void theLemmaHoldsForKnownCovers() {
    var random = new SplittableRandom(1);
    for (DiscKernel kernel : DiscKernel.PROVED) {
      RadialSpline spline = RadialSpline.of(kernel);
      for (int trial = 0; trial < 2_000; trial++) {
        double x = trial == 0 ? 0 : random.nextDouble(2);
        double y = trial == 0 ? 0 : random.nextDouble(2);
        assertThat(hexagonalSum(spline, x, y, 99)).isBetween(1.0, 1.25);
      }
      assertThat(hexagonalSum(spline, 0, 0, kernel.size() <= 2 ? 1.8 : 3.5)).isGreaterThan(1);
    }
  }

  /// The search must agree with a fine sample of centres, on the plane and around a pole.
  @Test
  void theHeaviestCentreIsFoundWhereverItIs() throws InvalidDiscException {
    var random = new SplittableRandom(2);
    for (int trial = 0; trial < 12; trial++) {
      boolean geo = trial % 2 == 0;
      double bound = geo ? 100_000 * (1 + trial) : 1;
      Points centres = scatter(geo, bound, 4, random);
      double[] sizes =
          random.ints(4, 0, 4).mapToDouble(it -> DiscKernel.PROVED.get(it).size()).toArray();
      var solid =
          new SolidDiscs(centres, sizes, new double[4], random.longs(4, 1_000, 9_000).toArray());
      var certificate =
          new Certificate(
              Points.of(centres.space()), new long[0], bound, solid, Certificate.Centres.ANYWHERE);
      var scaled = new ScaledDiscs(certificate, 1);
      double heaviest = heaviestOf(scatter(geo, 1.6 * bound, 150_000, random), scaled);
      assertThat(new AllCentresBallCheck(certificate, scaled, 0, heaviest, 1).run(2)).isPresent();
      assertThat(new AllCentresBallCheck(certificate, scaled, 0, heaviest * 1.01, 1).run(2))
          .isEmpty();
    }
  }

  /// In a square lattice the largest hole is half a diagonal, whatever the order of the drops.
  @Test
  void holesAreDecidedToAMillionthOfTheBound() {
    var random = new SplittableRandom(3);
    var drops = new Points.Builder(PLANE, 0);
    for (int i : random.ints(300_000, 0, 101 * 101).toArray()) {
      drops.add(new double[] {1e6 + Math.floorMod(i, 101), -Math.floorDiv(i, 101)}, 0);
    }
    Points centre = Points.of(PLANE, 1e6 + 50.3, -49.9);
    Points all = drops.build();
    double hole = Math.sqrt(0.5);
    assertThat(objections(oneDisc(centre, 2, hole + 20e-6, 20), 1, null, all)).isEmpty();
    assertNotSolid(objections(oneDisc(centre, 2, hole - 1e-9, 20), 1, null, all));
  }

  @Test
  void centresAtDropsCountOnlyThoseBalls() {
    Points rows = Points.of(PLANE, 0, 0, 3, 0);
    var certificate =
        new Certificate(
            rows, new long[] {1, 1}, 3, SolidDiscs.none(PLANE), Certificate.Centres.DROPS);
    var check = new CertificateCheck(certificate, 1, new Siting.AtDrops(), null);
    check.accept(rows);
    assertThat(check.objections(1)).isEmpty();
    check.accept(Points.of(PLANE, 1, 1));
    assertTooHeavy(check.objections(1));
    assertThat(objections(certificate, 1, null, rows).getFirst()).contains("need not be drops");
  }

  private static double hexagonalSum(RadialSpline kernel, double x, double y, double maxDistance) {
    double sum = 0;
    for (int i = -9; i <= 9; i++) {
      for (int j = -9; j <= 9; j++) {
        double distance = Math.hypot(Math.sqrt(3) * (i + j / 2.0) - x, 1.5 * j - y);
        sum += distance <= maxDistance ? kernel.at(distance) : 0;
      }
    }
    return sum;
  }

  private static double heaviestOf(Points centres, ScaledDiscs discs) {
    var geometry = new ReferenceGeometry(centres.space());
    double heaviest = 0;
    for (int centre = 0; centre < centres.size(); centre++) {
      double weight = 0;
      for (int disc = 0; disc < discs.count(); disc++) {
        double distance = geometry.distance(centres, centre, discs.centres(), disc);
        weight += discs.weight(disc) * discs.kernel(disc).at(distance / discs.scale(disc));
      }
      heaviest = Math.max(heaviest, weight);
    }
    return heaviest;
  }

  /// Points within a distance of the north pole, or of the origin.
  private static Points scatter(boolean geo, double range, int count, SplittableRandom random) {
    var points = new Points.Builder(geo ? Space.GEO : PLANE, count);
    for (int i = 0; i < count; i++) {
      double distance = range * Math.sqrt(random.nextDouble());
      double angle = random.nextDouble(-Math.PI, Math.PI);
      points.add(
          geo
              ? new double[] {
                90 - Math.toDegrees(distance / ReferenceGeometry.EARTH_RADIUS_METRES),
                Math.toDegrees(angle)
              }
              : new double[] {distance * Math.cos(angle), distance * Math.sin(angle)},
          0);
    }
    return points.build();
  }

  private static void assertTooHeavy(List<String> objections) {
    assertThat(objections).singleElement().asString().contains("holds weight");
  }

  private static void assertNotSolid(List<String> objections) {
    assertThat(objections).anyMatch(objection -> objection.contains("is not solid"));
  }

  private static List<String> objections(
      Certificate certificate, int k, @Nullable Points fixed, Points drops) {
    var check = new CertificateCheck(certificate, k, Siting.ANYWHERE, fixed);
    int chunks = 7;
    IntStream.range(0, chunks)
        .parallel()
        .mapToObj(chunk ->
            IntStream.range(chunk * drops.size() / chunks, (chunk + 1) * drops.size() / chunks))
        .forEach(chunk -> check.accept(drops.select(chunk.toArray())));
    return check.objections(2);
  }

  private static Certificate oneDisc(Points centre, double size, double hole, double bound) {
    var disc = new SolidDiscs(centre, new double[] {size}, new double[] {hole}, new long[] {1_000});
    return new Certificate(
        Points.of(centre.space()), new long[0], bound, disc, Certificate.Centres.ANYWHERE);
  }

  private Certificate example(double bound) {
    var solid =
        new SolidDiscs(
            places(discs), column(discs, 2).toArray(), column(discs, 3).toArray(), weights(discs));
    return new Certificate(places(ROWS), weights(ROWS), bound, solid, Certificate.Centres.ANYWHERE);
  }

  private static Points places(double[][] table) {
    return new Points(
        Space.GEO,
        Arrays.stream(table).flatMapToDouble(row -> DoubleStream.of(row[0], row[1])).toArray());
  }

  private static long[] weights(double[][] table) {
    return column(table, table[0].length - 1).mapToLong(weight -> (long) weight).toArray();
  }

  private static DoubleStream column(double[][] table, int column) {
    return Arrays.stream(table).mapToDouble(row -> row[column]);
  }

  private static Points lattice() {
    var drops = new Points.Builder(Space.GEO, 541 * 541);
    for (int i = -270; i <= 270; i++) {
      for (int j = -270; j <= 270; j++) {
        drops.add(new double[] {i / 100.0, (j <= 0 ? 18_000 + j : j - 18_000) / 100.0}, 0);
      }
    }
    return drops.build();
  }

  private static double[][] table(String name) {
    try (InputStream in = SolidDiscsTest.class.getResourceAsStream("example/" + name)) {
      return new String(requireNonNull(in).readAllBytes(), UTF_8)
          .lines()
          .skip(1)
          .map(
              line -> Arrays.stream(line.split(",", -1)).mapToDouble(Double::parseDouble).toArray())
          .toArray(double[][]::new);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
