package depot.geometry;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import depot.spatial.KdTree;
import depot.spatial.NestedGrid;
import depot.spatial.Rounding;
import depot.spatial.Vectors;
import depot.spatial.ZOrder;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.DoubleRange;
import net.jqwik.api.constraints.Scale;
import org.junit.jupiter.api.Test;

class GeometryTest {
  @Property(seed = "1")
  void sinesAgreeWithTheLibrary(
      @ForAll @DoubleRange(min = -180, max = 180) @Scale(9) double degrees) {
    assertThat(Sphere.sin(degrees)).isCloseTo(Math.sin(Math.toRadians(degrees)), within(6e-16));
    assertThat(Sphere.cos(degrees)).isCloseTo(Math.cos(Math.toRadians(degrees)), within(6e-16));
  }

  @Test
  void everyNameOfAPoleOrOfTheAntimeridianIsOnePlace() {
    var points = Points.of(Space.GEO, 90, 17, 90, -101, 12, 180, 12, -180);
    for (int pair : new int[] {0, 2}) {
      assertThat(points.distance(pair, points, pair + 1)).isZero();
      assertThat(Vectors.of(points).squaredChord(pair, Vectors.of(points).values(), 3 * pair + 3))
          .isZero();
    }
  }

  @Test
  void arcsAreAccurateWhenTinyAndWhenAntipodal() {
    double step = Math.scalb(1.0, -40);
    var points = Points.of(Space.GEO, 0, 180 - step, 0, step - 180, 0, 0);
    assertThat(points.distance(0, points, 1))
        .isCloseTo(2 * step * Sphere.METRES_PER_DEGREE, withinPercentage(1e-12));
    assertThat(points.distance(0, points, 2))
        .isCloseTo((180 - step) * Sphere.METRES_PER_DEGREE, within(2e-8));
  }

  @Property(seed = "2", tries = 200)
  void chordsAgreeWithDistances(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    Space space = Shapes.anySpace(random);
    Points points = Shapes.awkward(space, 50, random);
    Vectors vectors = Vectors.of(points);
    for (int point = 1; point < points.size(); point++) {
      double chord = Math.sqrt(vectors.squaredChord(point, vectors.values(), 0));
      assertThat(space.toChord(points.distance(point, points, 0)))
          .isCloseTo(chord, within(2 * space.embeddingError() + 1e-14 * chord));
    }
  }

  @Property(seed = "3", tries = 200)
  void zOrderSortsAndKeepsCellsWithinTheirDiagonal(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    Space space = Shapes.anySpace(random);
    Points points = Shapes.awkward(space, random.nextInt(400), random);
    int[] order = ZOrder.of(points);
    assertThat(IntStream.of(order).sorted().toArray())
        .isEqualTo(IntStream.range(0, order.length).toArray());
    double[] all = points.coordinates();
    for (int i = 1; i < order.length; i++) {
      int a = order[random.nextInt(i)];
      int b = order[i];
      assertThat(
              NestedGrid.compare(
                  all, points.offset(order[i - 1]), all, points.offset(b), space.axes()))
          .isNotPositive();
      int shared =
          NestedGrid.splitLevel(all, points.offset(a), all, points.offset(b), space.axes()) - 1;
      assertThat(points.distance(a, points, b))
          .isLessThanOrEqualTo(Rounding.radiusUp(NestedGrid.diagonal(space, shared)));
    }
  }

  @Property(seed = "4", tries = 200)
  void kdTreeAgreesWithAScan(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    Vectors vectors =
        Vectors.of(Shapes.awkward(Shapes.anySpace(random), random.nextInt(2, 500), random));
    var tree = new KdTree(vectors);
    double[] query = vectors.values();
    double[] squares =
        IntStream.range(0, vectors.size())
            .mapToDouble(v -> vectors.squaredChord(v, query, 0))
            .toArray();
    assertThat(squares[tree.nearestExcept(query, 0, 0)])
        .isEqualTo(
            IntStream.range(1, squares.length).mapToDouble(v -> squares[v]).min().orElseThrow());
    double chord = 1.001 * Math.sqrt(squares[1]);
    var found = new TreeSet<Integer>();
    tree.within(query, 0, chord, found::add);
    assertThat(found)
        .containsExactlyElementsOf(
            IntStream.range(0, squares.length)
                .filter(v -> squares[v] <= chord * chord)
                .boxed()
                .toList());
  }
}
