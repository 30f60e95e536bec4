package depot.files;

import depot.formats.BadInputException;
import depot.formats.GeoJsonPolygons;
import depot.formats.Reprojection;
import depot.geometry.Points;
import depot.geometry.Polygon;
import depot.geometry.Space;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryFactory;
import org.locationtech.jts.geom.LinearRing;
import org.locationtech.jts.geom.util.GeometryFixer;
import org.locationtech.jts.index.chain.MonotoneChain;
import org.locationtech.jts.index.chain.MonotoneChainBuilder;
import org.locationtech.jts.index.hprtree.HPRtree;
import org.locationtech.jts.operation.valid.IsValidOp;
import org.locationtech.jts.operation.valid.TopologyValidationError;

/// Checks that one question's polygons are valid in the OGC's sense, within a budget of work.
///
/// JTS cannot be interrupted, and compares each pair of rings, of monotone chains and of edges
/// whose bounding boxes overlap. A coastline has a few such pairs for each vertex, but a star has a
/// number that grows with their square. So the pairs are counted first, and the counting stops at
/// the budget.
public final class PolygonValidator implements GeoJsonPolygons.Validator {
  /// Ordered pairs. To count and check so many takes about a second.
  private static final long MAX_OVERLAPS = 40_000_000;

  private static final GeometryFactory FACTORY = new GeometryFactory();

  private final Space space;
  private long overlaps;

  /// For polygons on a plane.
  public PolygonValidator() {
    this(Space.EUCLIDEAN_2);
  }

  /// On the Earth, it also refuses a polygon that could mean two areas.
  public PolygonValidator(Space space) {
    this.space = space;
  }

  /// @throws IllegalArgumentException if it is not valid, or the budget does not suffice to tell
  ///   For a polygon that is used as it stands. One in metres is refused for its range if the space
  ///   is `geo`, but grads or an old datum would pass for WGS 84.
  @Override
  public void accept(Polygon polygon, String system) {
    if (!system.isEmpty()
        && EpsgCatalog.INSTANCE.find(system).filter(Reprojection.NONE::equals).isEmpty()
        && Arrays.stream(polygon.rings().getFirst().coordinates())
            .allMatch(value -> Math.abs(value) <= 180)) {
      throw new IllegalArgumentException(
          "its reference system is %s; convert it to longitude and latitude, or leave 'crs' out if it is on the cluster's plane"
              .formatted(BadInputException.quote(system)));
    }
    accept(polygon);
  }

  @Override
  public void accept(Polygon polygon) {
    requireValid(polygon, "");
  }

  /// @param advice ends the message for a polygon that is not valid
  public void requireValid(Polygon polygon, String advice) {
    polygon.requireUnambiguousIn(space);
    TopologyValidationError error = new IsValidOp(withinBudget(polygon)).getValidationError();
    if (error != null) {
      throw new IllegalArgumentException(
          "the polygon is not valid: %s at [%s, %s]%s"
              .formatted(
                  error.getMessage().toLowerCase(Locale.ROOT),
                  error.getCoordinate().x,
                  error.getCoordinate().y,
                  advice));
    }
  }

  /// Valid polygons for the area that one encloses, which may be none. A valid one is kept as it
  /// is.
  ///
  /// @throws IllegalArgumentException if the budget does not suffice
  public List<Polygon> repair(Polygon polygon) {
    Geometry given = withinBudget(polygon);
    if (given.isValid()) {
      return List.of(polygon);
    }
    Geometry fixed = GeometryFixer.fix(given);
    return IntStream.range(0, fixed.getNumGeometries())
        .mapToObj(part -> fixed.getGeometryN(part).getBoundary())
        .filter(rings -> !rings.isEmpty())
        .map(rings ->
            new Polygon(
                IntStream.range(0, rings.getNumGeometries())
                    .mapToObj(ring -> vertices(rings.getGeometryN(ring)))
                    .toList()))
        .toList();
  }

  private static Points vertices(Geometry ring) {
    return Points.of(
        Space.EUCLIDEAN_2,
        Arrays.stream(ring.getCoordinates())
            .flatMapToDouble(vertex -> DoubleStream.of(vertex.x, vertex.y))
            .toArray());
  }

  private Geometry withinBudget(Polygon polygon) {
    List<LinearRing> rings = polygon.rings().stream().map(PolygonValidator::linearRing).toList();
    countOverlaps(rings.stream().map(LinearRing::getEnvelopeInternal).toList());
    countOverlaps(rings.stream().flatMap(ring -> chainBoxes(ring).stream()).toList());
    countOverlaps(rings.stream().flatMap(ring -> edgeBoxes(ring).stream()).toList());
    return FACTORY.createPolygon(
        rings.getFirst(), rings.stream().skip(1).toArray(LinearRing[]::new));
  }

  private void countOverlaps(List<Envelope> boxes) {
    var index = new HPRtree();
    boxes.forEach(box -> index.insert(box, box));
    for (Envelope box : boxes) {
      index.query(box, _ -> overlaps++);
      if (overlaps > MAX_OVERLAPS) {
        throw new IllegalArgumentException(
            "the polygons have too many long edges close together to be checked in time:"
                + " simplify them");
      }
    }
  }

  private static List<Envelope> chainBoxes(LinearRing ring) {
    var boxes = new ArrayList<Envelope>();
    for (Object chain : MonotoneChainBuilder.getChains(ring.getCoordinates())) {
      boxes.add(((MonotoneChain) chain).getEnvelope());
    }
    return boxes;
  }

  private static List<Envelope> edgeBoxes(LinearRing ring) {
    return IntStream.range(1, ring.getNumPoints())
        .mapToObj(end -> new Envelope(ring.getCoordinateN(end - 1), ring.getCoordinateN(end)))
        .toList();
  }

  private static LinearRing linearRing(Points ring) {
    return FACTORY.createLinearRing(
        IntStream.range(0, ring.size())
            .mapToObj(
                vertex -> new Coordinate(ring.coordinate(vertex, 0), ring.coordinate(vertex, 1)))
            .toArray(Coordinate[]::new));
  }
}
