package depot.verify;

import static depot.verify.ReferenceGeometry.EARTH_RADIUS_METRES;
import static org.assertj.core.api.Assertions.assertThat;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Certificate;
import depot.plan.DiscKernel;
import depot.plan.Siting;
import depot.plan.SolidDiscs;
import depot.verify.ScaledDiscs.InvalidDiscException;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/// Compares the checks of solid discs with a direct evaluation of their claims, by the planner's
/// distance, at extreme places and scales. Local search finds the heaviest centre and widest hole.
class RandomDiscsTest {
  private static final int TRIALS = Integer.getInteger("depot.discTrials", 1);
  private static final List<Frame> FRAMES =
      List.of(
          new Frame(Space.GEO, 90, 0, 35_000),
          new Frame(Space.GEO, -89.9, 77, 35_000),
          new Frame(Space.GEO, 60, 180, 500_000),
          new Frame(Space.GEO, -20, -180, 3),
          new Frame(Space.EUCLIDEAN_2, 0, 0, 1e-90),
          new Frame(Space.EUCLIDEAN_2, 0, 0, 1e13),
          new Frame(Space.EUCLIDEAN_2, -3e7, 1e7, 1));

  /// Local coordinates about a point, in units of the bound.
  private record Frame(Space space, double first, double second, double bound) {
    Points at(double x, double y) {
      if (space != Space.GEO) {
        return Points.of(space, first + x * bound, second + y * bound);
      }
      double east = x * bound / EARTH_RADIUS_METRES;
      double north = y * bound / EARTH_RADIUS_METRES;
      double latitude = Math.toRadians(first);
      double outward = Math.cos(latitude) - north * Math.sin(latitude);
      double up = Math.sin(latitude) + north * Math.cos(latitude);
      return Points.of(
          space,
          Math.toDegrees(Math.atan2(up, Math.hypot(outward, east))),
          Math.IEEEremainder(second + Math.toDegrees(Math.atan2(east, outward)), 360));
    }

    Points scatter(int count, double range, SplittableRandom random) {
      var points = new Points.Builder(space, count);
      for (int i = 0; i < count; i++) {
        points.addAll(at(random.nextDouble(-range, range), random.nextDouble(-range, range)));
      }
      return points.build();
    }

    /// The greatest value that local search finds from the best points of a grid.
    double maximum(double range, ToDoubleFunction<Points> function, SplittableRandom random) {
      return IntStream.range(0, 80 * 80)
          .mapToObj(i ->
              sample(
                  function, (i % 80 - 40) * range / 40, Math.floorDiv(i - 3200, 80) * range / 40))
          .sorted((a, b) -> Double.compare(b[2], a[2]))
          .limit(30)
          .mapToDouble(start -> {
            double[] best = start;
            for (double step = range / 20; step > 1e-7; step *= 0.985) {
              double[] next =
                  sample(
                      function,
                      best[0] + random.nextGaussian() * step,
                      best[1] + random.nextGaussian() * step);
              best = next[2] > best[2] ? next : best;
            }
            return best[2];
          })
          .max()
          .orElseThrow();
    }

    private double[] sample(ToDoubleFunction<Points> function, double x, double y) {
      return new double[] {x, y, function.applyAsDouble(at(x, y))};
    }
  }

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void theHeaviestCentreAmongRowsAndDiscsDecides() throws InvalidDiscException {
    for (int trial = 0; trial < TRIALS * FRAMES.size(); trial++) {
      Frame frame = FRAMES.get(trial % FRAMES.size());
      long unit = random.nextBoolean() ? 1 : 1L << 48;
      Points rows = frame.scatter(random.nextInt(4), 2, random);
      long[] weights = random.longs(rows.size(), unit, 300 * unit).toArray();
      var discs =
          new SolidDiscs(
              frame.scatter(5, 2, random),
              random.ints(5, 0, 6).mapToDouble(i -> DiscKernel.PROVED.get(i).size()).toArray(),
              random.doubles(5, 0, frame.bound / 2).toArray(),
              random.longs(5, unit, 1_000 * unit).toArray());
      var certificate =
          new Certificate(rows, weights, frame.bound, discs, Certificate.Centres.ANYWHERE);
      double heaviest = frame.maximum(3, centre -> weightAt(centre, certificate), random);
      var scaled = new ScaledDiscs(certificate, 1);
      long rowTotal = LongStream.of(weights).sum();
      assertThat(
              new AllCentresBallCheck(certificate, scaled, rowTotal, heaviest - rowTotal, 1).run(2))
          .as("trial %s", trial)
          .isPresent();
      double enough = heaviest * (rows.isEmpty() ? 1 + 1e-6 : 1.05);
      assertThat(
              new AllCentresBallCheck(certificate, scaled, rowTotal, enough - rowTotal, 1).run(2))
          .as("trial %s", trial)
          .isEmpty();
    }
  }

  @Test
  void theWidestHoleDecides() throws InvalidDiscException {
    for (int trial = 0; trial < TRIALS * FRAMES.size(); trial++) {
      Frame frame = FRAMES.get(trial % FRAMES.size());
      Points centre = frame.scatter(1, 0.1, random);
      // The cluster makes leaves grow, and remove the drops that others dominate.
      Points drops = frame.scatter(1_500, 0.05, random).concat(frame.scatter(300, 1.5, random));
      double ballRadius = 1.3 * frame.bound;
      double solidRadius = 0.7 * scale(frame.space, 0.7, ballRadius);
      double widest =
          frame.maximum(
              1.1,
              point ->
                  point.distance(0, centre, 0) > solidRadius ? 0 : nearestDistance(point, drops),
              random);
      for (double factor : new double[] {1 - 1e-7, 1.02}) {
        double hole = widest * factor;
        DiscSolidityCheck check = solidity(centre, 0.7, hole, ballRadius - hole);
        double[] vectors = new ReferenceGeometry(frame.space).vectors(drops);
        IntStream.range(0, drops.size() / 10)
            .parallel()
            .forEach(i -> check.accept(Arrays.copyOfRange(vectors, 40 * i, 40 * i + 40)));
        assertThat(check.objection().isPresent()).as("trial %s", trial).isEqualTo(factor < 1);
      }
    }
  }

  /// Every leaf that is one hole's radius from the cluster is partly empty until the others arrive.
  @Test
  void aDenseClusterThatArrivesFirstIsNotKept() throws InvalidDiscException {
    var frame = new Frame(Space.EUCLIDEAN_2, 0, 0, 1);
    var geometry = new ReferenceGeometry(frame.space);
    DiscSolidityCheck check = solidity(frame.at(0, 0), 2, 0.3, 1);
    check.accept(geometry.vectors(frame.scatter(100_000, 0.01, random)));
    assertThat(check.heldDrops()).isLessThan(50_000);
    assertThat(check.objection()).isPresent();
    check.accept(geometry.vectors(frame.scatter(5_000, 3, random)));
    assertThat(check.objection()).isEmpty();
  }

  /// The widest hole of a 1 by 3 lattice is √2.5. Far out, doubles are coarser than the claim's
  /// margin.
  @Test
  void aHoleIsJudgedAsFinelyFarFromTheOriginAsNearIt() throws InvalidDiscException {
    for (double offset : new double[] {0, 1e13, -3e14}) {
      var lattice = new Points.Builder(Space.EUCLIDEAN_2);
      for (int at = 0; at < 900; at++) {
        lattice.add(
            new double[] {offset + Math.floorDiv(at, 30) - 15, offset + 3 * (at % 30 - 15)}, 0);
      }
      double[] vectors = new ReferenceGeometry(Space.EUCLIDEAN_2).vectors(lattice.build());
      for (double margin : new double[] {5e-6, -5e-6}) {
        Points centre = Points.of(Space.EUCLIDEAN_2, offset, offset);
        DiscSolidityCheck check = solidity(centre, 1, Math.sqrt(2.5) + margin, 5);
        check.accept(vectors);
        assertThat(check.objection().isEmpty()).as("at %s", offset).isEqualTo(margin > 0);
      }
    }
  }

  /// Such a disc would add to the total weight, but weigh on no centre and claim no area.
  @Test
  void aDiscThatIsNowhereInTheSpaceIsRejected() {
    for (Points centre :
        List.of(Points.of(Space.GEO, Double.NaN, 0), Points.of(Space.EUCLIDEAN_2, 0, 0))) {
      var forged =
          new Certificate(
              Points.of(Space.GEO),
              new long[0],
              1e6,
              oneDisc(centre, 1, 0, 1).discs(),
              Certificate.Centres.ANYWHERE);
      assertThat(new CertificateCheck(forged, 3, Siting.ANYWHERE, null).objections(1))
          .singleElement()
          .asString()
          .contains("centre is invalid");
    }
  }

  private static DiscSolidityCheck solidity(Points centre, double size, double hole, double bound)
      throws InvalidDiscException {
    return new DiscSolidityCheck(new ScaledDiscs(oneDisc(centre, size, hole, bound), 1), bound);
  }

  private static Certificate oneDisc(Points centre, double size, double hole, double bound) {
    var disc = new SolidDiscs(centre, new double[] {size}, new double[] {hole}, new long[] {1});
    return new Certificate(
        Points.of(centre.space()), new long[0], bound, disc, Certificate.Centres.ANYWHERE);
  }

  private static double nearestDistance(Points point, Points drops) {
    return IntStream.range(0, drops.size())
        .mapToDouble(drop -> point.distance(0, drops, drop))
        .min()
        .orElseThrow();
  }

  private static double weightAt(Points centre, Certificate certificate) {
    double bound = certificate.lowerBound();
    double weight = 0;
    for (int row = 0; row < certificate.rows().size(); row++) {
      weight +=
          centre.distance(0, certificate.rows(), row) < bound ? certificate.weights()[row] : 0;
    }
    SolidDiscs discs = certificate.discs();
    for (int disc = 0; disc < discs.count(); disc++) {
      double size = discs.sizes()[disc];
      double scale = scale(centre.space(), size, bound + discs.holes()[disc]);
      weight +=
          discs.weights()[disc] * kernel(size, centre.distance(0, discs.centres(), disc) / scale);
    }
    return weight;
  }

  private static double scale(Space space, double size, double ballRadius) {
    double unit = EARTH_RADIUS_METRES / (size + 1);
    return space == Space.GEO ? unit * Math.asin(ballRadius / unit) : ballRadius;
  }

  private static double kernel(double size, double t) {
    List<Integer> table =
        DiscKernel.PROVED.stream()
            .filter(kernel -> kernel.size() == size)
            .findAny()
            .orElseThrow()
            .coefficients();
    double x = t * (table.size() - 0.5) / (size + 1);
    double f = x % 1;
    double[] shares = {(1 - f) * (1 - f) / 2, 0.5 + f - f * f, f * f / 2};
    double sum = 0;
    for (int j = 0; j < 3; j++) {
      int i = Math.max(0, (int) x - 1 + j);
      sum += i < table.size() ? table.get(i) * shares[j] : 0;
    }
    return sum / 100_000;
  }
}
