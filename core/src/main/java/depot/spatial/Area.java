package depot.spatial;

import depot.geometry.Points;
import depot.geometry.Polygon;
import depot.geometry.Space;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;

/// The points that lie in one of some polygons, if any are given, and in none of some others. The
/// polygons bound longitude and latitude, or x and y. Safe to share between threads.
public final class Area {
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
  private final PolygonEdgeIndex excludeEdges;
  private final int xAxis;
  private final int yAxis;

  public Area(Space space, List<Polygon> within, List<Polygon> exclude) {
    this.space = space;
    this.within = List.copyOf(within);
    this.exclude = List.copyOf(exclude);
    this.withinEdges = new PolygonEdgeIndex(within);
    this.excludeEdges = new PolygonEdgeIndex(exclude);
    this.xAxis = space == Space.GEO ? 1 : 0;
    this.yAxis = 1 - xAxis;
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

  public boolean contains(double[] coordinates, int offset) {
    double x = coordinates[offset + xAxis];
    double y = coordinates[offset + yAxis];
    return (within.isEmpty() || withinEdges.contains(x, y)) && !excludeEdges.contains(x, y);
  }

  /// The index of the first of some points that is not in the area.
  public OptionalInt firstOutside(Points points) {
    return IntStream.range(0, points.size())
        .filter(point -> !contains(points.coordinates(), points.offset(point)))
        .findFirst();
  }

  /// @param box the least coordinate on each axis, then the greatest
  public Overlap overlapWith(double[] box) {
    Overlap in = within.isEmpty() ? Overlap.ALL : overlapWith(box, withinEdges);
    Overlap out = overlapWith(box, excludeEdges);
    if (in == Overlap.NONE || out == Overlap.ALL) {
      return Overlap.NONE;
    }
    return out == Overlap.NONE ? in : Overlap.SOME;
  }

  private Overlap overlapWith(double[] box, PolygonEdgeIndex edges) {
    if (edges.meets(box[xAxis], box[yAxis], box[space.axes() + xAxis], box[space.axes() + yAxis])) {
      return Overlap.SOME;
    }
    return edges.contains(box[xAxis], box[yAxis]) ? Overlap.ALL : Overlap.NONE;
  }
}
