package depot.spatial;

import depot.geometry.Points;
import depot.geometry.Polygon;
import depot.geometry.Space;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// The points that lie in one of some polygons, if any are given, and in none of some others. The
/// polygons bound longitude and latitude, or x and y. Safe to share between threads.
public final class Area implements Region {
  /// How much of a box is in the area. [#SOME] is also returned when it is not certain.
  public enum Overlap {
    NONE,
    SOME,
    ALL
  }

  private final Space space;
  private final List<Polygon> within;
  private final List<Polygon> exclude;
  private final PolygonEdgeIndex withinEdges;
  private final PolygonEdgeIndex[] excludeEdges;
  private final int xAxis;
  private final int yAxis;

  public Area(Space space, List<Polygon> within, List<Polygon> exclude) {
    this(space, within, exclude, index(within, _ -> {}), index(exclude, _ -> {}));
  }

  /// The area that a user means: it has a place under every name of it. See [Polygon#withSeams].
  public static Area ofPlaces(Space space, List<Polygon> within, List<Polygon> exclude) {
    return new Area(space, Polygon.withSeams(space, within), Polygon.withSeams(space, exclude));
  }

  /// The points in some polygons, with a measure of the work that it takes to find them.
  ///
  /// @param onEdgeTests is told of each test of a point against an edge, and may throw
  public static Area metered(Space space, List<Polygon> within, IntConsumer onEdgeTests) {
    return new Area(space, within, List.of(), index(within, onEdgeTests));
  }

  /// The order of polygons and of holes changes no answer. In Z-order, those that follow each other
  /// lie near each other, so the bounds of few runs hold a point. A thick polygon comes before the
  /// thinner ones around it, since the first that holds a point ends the test.
  static PolygonEdgeIndex index(List<Polygon> polygons, IntConsumer onEdgeTests) {
    Comparator<double[]> zOrder = (a, b) -> NestedGrid.compare(a, 0, b, 0, 2);
    Comparator<Points> holeOrder = Comparator.comparing(ring -> startOnGrid(ring, 0), zOrder);
    return new PolygonEdgeIndex(
        polygons.stream()
            .map(PlacedPolygon::of)
            .sorted(
                Comparator.comparing(PlacedPolygon::corner, zOrder)
                    .thenComparingDouble(placed -> -placed.thickness()))
            .map(placed -> withHolesSorted(placed.polygon(), holeOrder))
            .toList(),
        onEdgeTests);
  }

  /// @param thickness about half its width, where it is long, and its radius, where it is round
  /// @param corner the least corner of the grid's cell that holds its start, and is a few times as
  ///   wide as it is thick
  private record PlacedPolygon(Polygon polygon, double thickness, double[] corner) {
    static PlacedPolygon of(Polygon polygon) {
      Points shell = polygon.rings().getFirst();
      double doubleArea = 0;
      double perimeter = 0;
      for (int hole = 0; hole < polygon.rings().size(); hole++) {
        Points ring = polygon.rings().get(hole);
        double signed = 0;
        for (int vertex = 1; vertex < ring.size(); vertex++) {
          double dx = ring.coordinate(vertex, 0) - ring.coordinate(vertex - 1, 0);
          double dy = ring.coordinate(vertex, 1) - ring.coordinate(vertex - 1, 1);
          signed +=
              (ring.coordinate(vertex, 0) - ring.coordinate(0, 0)) * dy
                  - (ring.coordinate(vertex, 1) - ring.coordinate(0, 1)) * dx;
          perimeter += Math.abs(dx) + Math.abs(dy);
        }
        doubleArea += hole == 0 ? Math.abs(signed) : -Math.abs(signed);
      }
      // Not a number if the polygon is one point, or so large that the sums overflow.
      double ratio = doubleArea / perimeter;
      double thickness = ratio > 0 ? Math.min(ratio, Space.MAX_MAGNITUDE) : 0;
      double cell = Math.scalb(4.0, Math.getExponent(thickness));
      return new PlacedPolygon(polygon, thickness, startOnGrid(shell, cell));
    }
  }

  /// A ring's start, rounded down to a multiple of a power of two. A polygon of the library may
  /// reach beyond the grid.
  private static double[] startOnGrid(Points ring, double cell) {
    double limit = Space.MAX_MAGNITUDE;
    var corner = new double[2];
    for (int axis = 0; axis < 2; axis++) {
      double start = Math.clamp(ring.coordinate(0, axis), -limit, limit);
      double unit = Math.max(cell, Math.ulp(start));
      corner[axis] = Math.max(-limit, Math.floor(start / unit) * unit);
    }
    return corner;
  }

  private static Polygon withHolesSorted(Polygon polygon, Comparator<Points> order) {
    var rings = new ArrayList<>(polygon.rings());
    rings.subList(1, rings.size()).sort(order);
    return rings.size() > 2 ? new Polygon(rings) : polygon;
  }

  private Area(
      Space space,
      List<Polygon> within,
      List<Polygon> exclude,
      PolygonEdgeIndex withinEdges,
      PolygonEdgeIndex... excludeEdges) {
    this.space = space;
    this.within = List.copyOf(within);
    this.exclude = List.copyOf(exclude);
    this.withinEdges = withinEdges;
    this.excludeEdges = excludeEdges;
    this.xAxis = space == Space.GEO ? 1 : 0;
    this.yAxis = 1 - xAxis;
  }

  /// This area less some more polygons. The two share the index of the edges that both have.
  public Area without(List<Polygon> more) {
    if (more.isEmpty()) {
      return this;
    }
    PolygonEdgeIndex[] edges = Arrays.copyOf(excludeEdges, excludeEdges.length + 1);
    edges[excludeEdges.length] = index(more, _ -> {});
    return new Area(
        space, within, Stream.concat(exclude.stream(), more.stream()).toList(), withinEdges, edges);
  }

  public Space space() {
    return space;
  }

  public List<Polygon> within() {
    return within;
  }

  public List<Polygon> exclude() {
    return exclude;
  }

  @Override
  public boolean contains(double[] coordinates, int offset) {
    double x = coordinates[offset + xAxis];
    double y = coordinates[offset + yAxis];
    boolean inside = within.isEmpty() || withinEdges.contains(x, y);
    for (int i = 0; inside && i < excludeEdges.length; i++) {
      inside = !excludeEdges[i].contains(x, y);
    }
    return inside;
  }

  /// The work that [#contains] takes for a point: the number of boxes of edges that it looks at.
  public int stepsAt(double[] coordinates, int offset) {
    return stepsAt(coordinates[offset + xAxis], coordinates[offset + yAxis]);
  }

  private int stepsAt(double x, double y) {
    int steps = withinEdges.stepsAt(x, y);
    return within.isEmpty() || withinEdges.contains(x, y)
        ? steps + Stream.of(excludeEdges).mapToInt(edges -> edges.stepsAt(x, y)).sum()
        : steps;
  }

  /// No point takes more steps: an index has under four boxes for each edge.
  public long maxSteps() {
    return 4L
        * (withinEdges.edges() + Stream.of(excludeEdges).mapToInt(PolygonEdgeIndex::edges).sum());
  }

  /// The index of the first of some points that is not in the area.
  public OptionalInt firstOutside(Points points) {
    return IntStream.range(0, points.size())
        .filter(point -> !contains(points.coordinates(), points.offset(point)))
        .findFirst();
  }

  @Override
  public Overlap overlapWith(double[] box) {
    Overlap in = within.isEmpty() ? Overlap.ALL : overlapWith(box, withinEdges);
    for (int i = 0; in != Overlap.NONE && i < excludeEdges.length; i++) {
      in =
          switch (overlapWith(box, excludeEdges[i])) {
            case NONE -> in;
            case SOME -> Overlap.SOME;
            case ALL -> Overlap.NONE;
          };
    }
    return in;
  }

  private Overlap overlapWith(double[] box, PolygonEdgeIndex edges) {
    if (edges.meets(box[xAxis], box[yAxis], box[space.axes() + xAxis], box[space.axes() + yAxis])) {
      return Overlap.SOME;
    }
    return edges.contains(box[xAxis], box[yAxis]) ? Overlap.ALL : Overlap.NONE;
  }
}
