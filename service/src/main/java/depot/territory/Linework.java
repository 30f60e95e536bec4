package depot.territory;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.spatial.KdTree;
import depot.spatial.Vectors;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.function.ToDoubleFunction;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.GeometryFactory;
import org.locationtech.jts.geom.LineSegment;
import org.locationtech.jts.geom.Polygon;
import org.locationtech.jts.geom.PrecisionModel;
import org.locationtech.jts.noding.NodedSegmentString;
import org.locationtech.jts.noding.SegmentString;
import org.locationtech.jts.noding.snapround.SnapRoundingNoder;
import org.locationtech.jts.operation.polygonize.Polygonizer;

/// Lines in x and y, or in longitude and latitude, that cut a frame into faces. For one thread.
final class Linework {
  /// An edge of a Voronoi cell, between two vectors: on the sphere, an arc of a great circle.
  ///
  /// @param toleranceMetres how far the straight pieces that draw an arc may stray from it, near
  ///   each of its points
  @SuppressWarnings("ArrayRecordComponent")
  record Edge(double[] from, double[] to, ToDoubleFunction<double[]> toleranceMetres) {
    Edge(double[] from, double[] to) {
      this(from, to, _ -> USUAL_TOLERANCE_METRES);
    }
  }

  static final double USUAL_TOLERANCE_METRES = 0.1;

  /// Coordinates keep this many digits of the frame's greatest: on the Earth, nine decimals.
  private static final int DIGITS = 12;

  /// Cells that share a corner each compute it, and may disagree by less than this.
  private static final double CORNER_ERROR_METRES = 0.01;

  private static final int CORNER_ERROR_STEPS = 10;

  private final Space space;
  private final PrecisionModel grid;
  private final List<SegmentString> lines = new ArrayList<>();

  Linework(Space space, Envelope frame) {
    this.space = space;
    double magnitude =
        Math.max(
            Math.max(-frame.getMinX(), frame.getMaxX()),
            Math.max(-frame.getMinY(), frame.getMaxY()));
    grid = new PrecisionModel(Math.pow(10, DIGITS - Math.ceil(Math.log10(magnitude))));
    addRectangle(frame);
  }

  /// Of the grid to which all coordinates are rounded.
  double step() {
    return 1 / grid.getScale();
  }

  /// A place, with the longitude second, from x and y.
  static double[] placeAt(Space space, double x, double y) {
    return space == Space.GEO
        ? new double[] {Math.clamp(y, -90, 90), Math.IEEEremainder(x, 360)}
        : new double[] {x, y};
  }

  static double[] xyOf(Points places, int place) {
    double[] at = places.at(place);
    return places.space() == Space.GEO ? new double[] {at[1], at[0]} : at;
  }

  /// The longitude and latitude of a vector, with the longitude within 180° of another.
  static double[] lonLatNear(double[] vector, double longitude) {
    var place = new double[2];
    Space.GEO.locate(vector, 0, place, 0);
    return new double[] {place[1] + 360 * Math.rint((longitude - place[1]) / 360), place[0]};
  }

  void addRectangle(Envelope box) {
    double[] corner = {box.getMinX(), box.getMinY()};
    addLine(
        List.of(
            corner,
            new double[] {box.getMaxX(), box.getMinY()},
            new double[] {box.getMaxX(), box.getMaxY()},
            new double[] {box.getMinX(), box.getMaxY()},
            corner));
  }

  /// What passes the 180th meridian comes in from the other side too.
  void addLine(List<double[]> points) {
    addShifted(points, 0);
    if (space == Space.GEO && points.stream().anyMatch(point -> point[0] > 180)) {
      addShifted(points, -360);
    }
    if (space == Space.GEO && points.stream().anyMatch(point -> point[0] < -180)) {
      addShifted(points, 360);
    }
  }

  private void addShifted(List<double[]> points, double east) {
    Coordinate[] line =
        points.stream().map(at -> new Coordinate(at[0] + east, at[1])).toArray(Coordinate[]::new);
    lines.add(new NodedSegmentString(line, null));
  }

  /// Ends that nearly coincide are joined, and an edge that both its cells give is drawn once.
  void addEdges(List<Edge> edges) {
    var list = new Vectors.VectorList();
    for (Edge edge : edges) {
      list.add(edge.from());
      list.add(edge.to());
    }
    Vectors ends = Vectors.VectorList.join(space, List.of(list));
    var tree = new KdTree(ends);
    double error = space == Space.GEO ? CORNER_ERROR_METRES : CORNER_ERROR_STEPS * step();
    var joinedTo = new int[ends.size()];
    for (int end = 0; end < joinedTo.length; end++) {
      int[] first = {end};
      tree.within(ends.values(), ends.offset(end), error, it -> first[0] = Math.min(first[0], it));
      joinedTo[end] = first[0] == end ? end : joinedTo[first[0]];
    }
    var drawn = new HashSet<List<Integer>>();
    for (int edge = 0; edge < edges.size(); edge++) {
      int one = Math.min(joinedTo[2 * edge], joinedTo[2 * edge + 1]);
      int other = Math.max(joinedTo[2 * edge], joinedTo[2 * edge + 1]);
      if (one != other && drawn.add(List.of(one, other))) {
        addEdge(endOf(edges, one), endOf(edges, other), edges.get(edge).toleranceMetres());
      }
    }
  }

  private static double[] endOf(List<Edge> edges, int end) {
    return end % 2 == 0 ? edges.get(end / 2).from() : edges.get(end / 2).to();
  }

  private void addEdge(double[] from, double[] to, ToDoubleFunction<double[]> toleranceMetres) {
    if (space != Space.GEO) {
      addLine(List.of(from, to));
      return;
    }
    var line = new ArrayList<>(List.of(lonLatNear(from, 0)));
    extendByArc(line, from, to, toleranceMetres);
    addLine(line);
  }

  private static void extendByArc(
      List<double[]> line, double[] from, double[] to, ToDoubleFunction<double[]> toleranceMetres) {
    double tolerance =
        Math.min(toleranceMetres.applyAsDouble(from), toleranceMetres.applyAsDouble(to));
    double[] start = line.getLast();
    double[] end = lonLatNear(to, start[0]);
    // An arc that crosses the equator bends both ways, and may be straight at its middle.
    if (ConvexCell.distance(from, to) > tolerance
        && Math.max(offArc(from, to, start, end, 0.35), offArc(from, to, start, end, 0.65))
            > 0.8 * tolerance) {
      double[] middle = Voronoi.onSurface(ConvexCell.between(from, to, 0.5));
      extendByArc(line, from, middle, toleranceMetres);
      extendByArc(line, middle, to, toleranceMetres);
    } else {
      line.add(end);
    }
  }

  /// The metres from the plane of an arc to a point of the straight line between its ends.
  private static double offArc(
      double[] from, double[] to, double[] start, double[] end, double share) {
    double[] straight = ConvexCell.between(start, end, share);
    var point = new double[3];
    Space.GEO.embed(placeAt(Space.GEO, straight[0], straight[1]), 0, point, 0);
    double along = 0;
    double square = 0;
    for (int x = 0; x < 3; x++) {
      int y = (x + 1) % 3;
      int z = (x + 2) % 3;
      double normal = from[y] * (to[z] - from[z]) - from[z] * (to[y] - from[y]);
      along += normal * (point[x] - from[x]);
      square += normal * normal;
    }
    return Math.abs(along) / Math.sqrt(square);
  }

  /// They fill the frame, and share their edges exactly. Some lie outside it.
  @SuppressWarnings("unchecked") // JTS has raw types.
  Collection<Polygon> faces() {
    var noder = new SnapRoundingNoder(grid);
    noder.computeNodes(lines);
    var segments = new LinkedHashSet<LineSegment>();
    for (SegmentString line : (Collection<SegmentString>) noder.getNodedSubstrings()) {
      for (int at = 1; at < line.size(); at++) {
        var segment = new LineSegment(line.getCoordinate(at - 1), line.getCoordinate(at));
        segment.normalize();
        segments.add(segment);
      }
    }
    var factory = new GeometryFactory(grid);
    var polygonizer = new Polygonizer();
    polygonizer.setCheckRingsValid(false);
    segments.forEach(segment -> polygonizer.add(segment.toGeometry(factory)));
    return polygonizer.getPolygons();
  }
}
