package depot.spatial;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import depot.geometry.Points;
import depot.geometry.Polygon;
import depot.geometry.Space;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PolygonEdgeIndexTest {
  private static final int POINTS = 500;

  /// The comb is sheared, so that its teeth stand, lean or lie.
  @ParameterizedTest
  @CsvSource({"1, 0, 0, 1", "0, 1, 1, 0", "1, 64, 0, 1", "1, -1024, 1, 1024"})
  void aDropIsTestedAgainstFewOfTheTeethOfAComb(int xOfX, int xOfY, int yOfX, int yOfY) {
    int teeth = 10_000;
    var upright = new Points.Builder(Space.EUCLIDEAN_2);
    for (int tooth = 0; tooth < teeth; tooth++) {
      upright.addAll(Points.of(Space.EUCLIDEAN_2, tooth, 1, tooth + 0.5, 100));
    }
    upright.addAll(Points.of(Space.EUCLIDEAN_2, teeth, 0, 0, 0, 0, 1));
    double[] ring = upright.build().coordinates();
    for (int at = 0; at < ring.length; at += 2) {
      double x = ring[at];
      ring[at] = xOfX * x + xOfY * ring[at + 1];
      ring[at + 1] = yOfX * x + yOfY * ring[at + 1];
    }
    var tests = new AtomicLong();
    var comb =
        new PolygonEdgeIndex(
            List.of(new Polygon(List.of(new Points(Space.EUCLIDEAN_2, ring)))), tests::addAndGet);

    for (double x = 0.5; x < teeth; x += 12.5) {
      double atX = xOfX * x + xOfY * 50;
      double atY = yOfX * x + yOfY * 50;
      tests.set(0);
      assertThat(comb.contains(atX, atY)).isEqualTo(x % 1 != 0);
      assertThat(comb.meets(atX, atY, atX + 1e-4, atY + 1e-4)).isFalse();
      assertThat(tests.get()).as("the edges tested at %s", x).isLessThan(teeth / 10);
    }
  }

  /// An erasure may take 200 million tests in a partition, so this allows it 11 million drops.
  @Test
  void districtsInNoOrderCountAsFewTests() {
    int rows = 30;
    int corners = 100;
    var districts = new ArrayList<Polygon>();
    for (int district = 0; district < rows * rows; district++) {
      int column = district / rows;
      var ring = new Points.Builder(Space.EUCLIDEAN_2);
      for (int vertex = 0; vertex <= corners; vertex++) {
        double angle = 2 * Math.PI * (vertex % corners) / corners;
        double x = column + 0.5 + 0.4 * Math.cos(angle);
        ring.add(new double[] {x, district % rows + 0.5 + 0.4 * Math.sin(angle)}, 0);
      }
      districts.add(new Polygon(List.of(ring.build())));
    }
    var random = new SplittableRandom(1);
    Collections.shuffle(districts, random);
    var tests = new AtomicLong();
    Area area = Area.metered(Space.EUCLIDEAN_2, districts, tests::addAndGet);

    for (int point = 0; point < POINTS; point++) {
      var _ = area.contains(random.doubles(2, 0, rows).toArray(), 0);
    }

    assertThat(tests.get() / POINTS).isLessThan(18);
  }

  @Test
  void aDropIsTestedAgainstFewOfTheHolesOfAPolygonInAnyOrder() {
    int rows = 140;
    var rings = new ArrayList<Points>();
    for (int x = 0; x < rows; x++) {
      for (int y = 0; y < rows; y++) {
        rings.addAll(Polygon.rectangle(x, y, x + 0.5, y + 0.5).rings());
      }
    }
    var random = new SplittableRandom(1);
    Collections.shuffle(rings, random);
    rings.addAll(0, Polygon.rectangle(-1, -1, rows, rows).rings());
    var streets = new Area(Space.EUCLIDEAN_2, List.of(new Polygon(rings)), List.of());

    for (int point = 0; point < POINTS; point++) {
      double[] drop = random.doubles(2, 0, rows).toArray();
      assertThat(streets.contains(drop, 0)).isEqualTo(drop[0] % 1 > 0.5 || drop[1] % 1 > 0.5);
      assertThat(streets.stepsAt(drop, 0)).isLessThan(2_000);
    }
  }

  /// In order of y, any run of them would reach from one end of the row to the other.
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDropIsTestedAgainstFewOfTheFieldsInARow(boolean areHoles) {
    int count = 5_000;
    var random = new SplittableRandom(1);
    List<Polygon> fields =
        IntStream.range(0, count)
            .mapToObj(x -> Polygon.rectangle(x, random.nextDouble(), x + 0.5, 10))
            .toList();
    var rings = new ArrayList<>(Polygon.rectangle(-1, -1, count, 11).rings());
    fields.forEach(field -> rings.addAll(field.rings()));
    var row =
        new Area(Space.EUCLIDEAN_2, areHoles ? List.of(new Polygon(rings)) : fields, List.of());

    for (int point = 0; point < POINTS; point++) {
      double[] drop = {random.nextDouble(count), 5};
      assertThat(row.contains(drop, 0)).isEqualTo(areHoles == drop[0] % 1 > 0.5);
      assertThat(row.stepsAt(drop, 0)).isLessThan(200);
    }
  }

  @Test
  void polygonsMayReachFartherThanAnyDrop() {
    var halves = List.of(Polygon.rectangle(1e30, 1e20, 0, 0), Polygon.rectangle(1e20, 1e40, 1, -1));

    assertThat(new Area(Space.EUCLIDEAN_2, halves, List.of()).contains(new double[] {2, 2}, 0))
        .isTrue();
  }

  /// Some are points or lines, and the areas of some overflow or underflow.
  @Test
  void polygonsOfEverySizeCanBePutInOrder() {
    double[] sizes = {0, Double.MIN_VALUE, 1e-170, 1e-100, 1, 3, 1e18, 1e170, Double.MAX_VALUE};
    var random = new SplittableRandom(1);
    var polygons = new ArrayList<Polygon>();
    for (int polygon = 0; polygon < 5_000; polygon++) {
      double[] at =
          random
              .ints(4, 0, sizes.length)
              .mapToDouble(size -> sizes[size] * random.nextDouble(-1, 1))
              .toArray();
      polygons.add(Polygon.rectangle(at[0], at[1], at[2], at[3]));
    }

    assertThat(Area.index(polygons, _ -> {}).edges()).isEqualTo(4 * polygons.size());
  }

  /// On a lattice, many points are on edges, or level with vertices.
  @Test
  void skippingEdgesChangesNoAnswer() {
    for (int seed = 0; seed < 300; seed++) {
      var random = new SplittableRandom(seed);
      double unit = new double[] {1, 0.1, 1e-98}[seed % 3];
      var polygons = new ArrayList<Polygon>();
      for (int count = random.nextInt(1, 8); count > 0; count--) {
        polygons.add(
            new Polygon(
                IntStream.range(0, random.nextInt(1, 4))
                    .mapToObj(_ -> randomWalk(random, unit))
                    .toList()));
      }
      var index = new PolygonEdgeIndex(polygons);
      for (int point = 0; point < 200; point++) {
        double x = unit * random.nextInt(-60, 60) / 2;
        double y = unit * random.nextInt(-60, 60) / 2;
        boolean inside = false;
        boolean onEdge = false;
        int edge = 0;
        for (Polygon polygon : polygons) {
          boolean odd = false;
          for (int end = edge + polygon.vertices() - polygon.rings().size(); edge < end; edge++) {
            boolean rises = index.end(edge, 1).get(1) > y;
            boolean crosses = rises != index.end(edge, 0).get(1) > y;
            odd ^= crosses && rises == index.side(edge, x, y) > 0;
            onEdge |= index.isInBox(edge, x, y) && index.side(edge, x, y) == 0;
          }
          inside |= odd;
        }
        assertThat(List.of(index.contains(x, y), index.meets(x, y, x, y)))
            .as("seed %s at %s, %s", seed, x, y)
            .containsExactly(inside || onEdge, onEdge);
      }
    }
  }

  /// Its steps are mostly along one diagonal, so its strips are narrow.
  private static Points randomWalk(SplittableRandom random, double unit) {
    var ring = new double[2 * random.nextInt(4, 90)];
    int x = random.nextInt(-20, 20);
    int y = random.nextInt(-20, 20);
    for (int at = 0; at < ring.length - 2; at += 2) {
      int along = random.nextInt(-12, 13);
      x += random.nextInt(-1, 2);
      y += random.nextInt(-1, 2);
      ring[at] = unit * (x + along);
      ring[at + 1] = unit * (y + along);
    }
    System.arraycopy(ring, 0, ring, ring.length - 2, 2);
    return new Points(Space.EUCLIDEAN_2, ring);
  }

  /// The bytes that are allocated count the digits of the exact arithmetic.
  @Test
  void aPointBesideAnEdgeIsPlacedExactlyWithFewDigitsAtAnyScale() {
    var thread = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    for (double scale : new double[] {1, 1e-98, 1e17}) {
      Points ring =
          Points.of(Space.EUCLIDEAN_2, -scale, -scale, scale, scale, scale, -scale, -scale, -scale);
      var index = new PolygonEdgeIndex(List.of(new Polygon(List.of(ring))));
      int right = 0;
      long before = thread.getCurrentThreadAllocatedBytes();
      for (int point = 0; point < POINTS; point++) {
        double x = scale * (point + 0.5 - POINTS / 2.0) / POINTS;
        right += index.contains(x, x) && !index.contains(x, Math.nextUp(x)) ? 1 : 0;
      }
      long allocated = thread.getCurrentThreadAllocatedBytes() - before;

      assertThat(right).isEqualTo(POINTS);
      assertThat(allocated).as("bytes at scale %s", scale).isLessThan(5_000L * POINTS);
    }
  }
}
