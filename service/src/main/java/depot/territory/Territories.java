package depot.territory;

import depot.assign.Assigner;
import depot.assign.Trips;
import depot.geometry.Points;
import depot.geometry.Polygon;
import depot.geometry.Space;
import depot.plan.Assignment;
import depot.plan.ByRoad;
import depot.plan.Plan;
import depot.plan.Scope;
import depot.runtime.Threads;
import depot.spatial.Area;
import depot.spatial.Vectors;
import depot.territory.Linework.Edge;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.locationtech.jts.algorithm.InteriorPointArea;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryFactory;
import org.locationtech.jts.operation.overlayng.CoverageUnion;

/// Draws what an [Assigner] answers. Every line along which its answer may change cuts the map into
/// faces; it then names the site of each face, and each site's faces are merged. So the rules are
/// its alone, and the territories leave no gaps. They overlap only in boxes that sites share.
///
/// See journal/decisions/territories.md.
public final class Territories {
  /// In a small plan, a border may stray by this share of the radius.
  private static final double NEAR_TOLERANCE = 2e-6;

  private static final double MIN_TOLERANCE_METRES = 0.001;

  /// Beyond the radius, a border may stray by this share of the further distance.
  private static final double FAR_TOLERANCE = 1e-5;

  /// The corners of an octahedron, and their opposites. It is askew, so that none of its edges lies
  /// along a border.
  private static final double[][] AXES = {
    {0.8137, 0.4698, -0.3420}, {-0.4409, 0.8826, 0.1632}, {0.3785, 0.0180, 0.9254}
  };

  private final Plan plan;
  private final Space space;
  private final List<Polygon> clip;
  private final Assigner assigner;
  private final Envelope frame;
  private final Linework linework;

  private Territories(Plan plan, List<Polygon> clip, int threads) {
    this.plan = plan;
    this.clip = clip;
    space = plan.space();
    assigner = Assigner.of(plan, threads);
    frame = space == Space.GEO ? new Envelope(-180, 180, -90, 90) : planeFrame();
    linework = new Linework(space, frame);
  }

  /// The polygons of each site that has any, by its index. Their x is the longitude.
  ///
  /// @param plan if it is by road, with its map
  /// @param clip none for the whole Earth, or the plane to two radii beyond the sites
  /// @throws IllegalArgumentException if the plan has over two axes
  public static SortedMap<Integer, Geometry> of(Plan plan, List<Polygon> clip, int threads) {
    if (plan.details(Assignment.class).isPresent()
        && plan.question().rules().find(ByRoad.class).isPresent()) {
      throw new IllegalArgumentException(
          "under a capacity by road, the drops of one stop may go to different depots, so there are no territories. Use 'depot assign', or score the sites without the capacity");
    }
    if (plan.space().axes() != 2) {
      throw new IllegalArgumentException(
          "territories are polygons, and a plan in %s has none".formatted(plan.space()));
    }
    try (var pool = Threads.forkJoinPool(threads)) {
      var territories = new Territories(plan, clip, threads);
      return pool.submit(territories::draw).join();
    }
  }

  private Envelope planeFrame() {
    var box = new Envelope();
    Stream.concat(Stream.of(plan.sites()), clip.stream().map(it -> it.rings().getFirst()))
        .flatMap(points -> pointsOf(points).stream())
        .forEach(point -> box.expandToInclude(point[0], point[1]));
    double margin = plan.radius() > 0 ? 2 * plan.radius() : Math.max(1, box.maxExtent());
    box.expandBy(margin);
    return box;
  }

  private static List<double[]> pointsOf(Points points) {
    return IntStream.range(0, points.size()).mapToObj(points::at).toList();
  }

  private SortedMap<Integer, Geometry> draw() {
    plan.question()
        .rules()
        .find(ByRoad.class)
        .ifPresentOrElse(
            rule -> new RoadBorders(rule.requireMap().graph(), assigner).addTo(linework),
            this::addBisectors);
    Optional<BoxOutlines> boxes =
        plan.details(Assignment.class).map(it -> new BoxOutlines(it, linework.step()));
    boxes.ifPresent(it -> it.addTo(linework));
    Scope scope = plan.question().scope();
    Stream.of(clip, scope.within(), scope.exclude())
        .flatMap(List::stream)
        .flatMap(polygon -> polygon.rings().stream())
        .forEach(ring -> linework.addLine(pointsOf(ring)));

    var faces = new ArrayList<Geometry>();
    var samples = new Points.Builder(space);
    Area kept = Area.ofPlaces(space, clip, List.of());
    for (Geometry face : linework.faces()) {
      Coordinate inside = InteriorPointArea.getInteriorPoint(face);
      if (frame.contains(inside) && kept.contains(placeAt(inside), 0)) {
        faces.add(face);
        samples.add(placeAt(boxes.map(it -> it.intoBox(inside)).orElse(inside)), 0);
      }
    }
    return merged(faces, samples.build());
  }

  private double[] placeAt(Coordinate point) {
    return Linework.placeAt(space, point.x, point.y);
  }

  /// A box that several sites share belongs to each, since `depot assign` deals its drops to all.
  private SortedMap<Integer, Geometry> merged(List<Geometry> faces, Points samples) {
    int[] sites = assigner.assign(samples).sites();
    var bySite = new TreeMap<Integer, List<Geometry>>();
    for (int face = 0; face < faces.size(); face++) {
      if (sites[face] != Trips.NO_SITE) {
        int sample = face;
        IntStream sharers =
            assigner.boxes().stream().flatMapToInt(it -> it.sitesAt(samples, sample));
        for (int site : IntStream.concat(IntStream.of(sites[face]), sharers).distinct().toArray()) {
          bySite.computeIfAbsent(site, _ -> new ArrayList<>()).add(faces.get(face));
        }
      }
    }
    List<Geometry> unions =
        List.copyOf(bySite.values()).parallelStream()
            .map(own -> CoverageUnion.union(new GeometryFactory().buildGeometry(own)).norm())
            .toList();
    var merged = new TreeMap<Integer, Geometry>();
    bySite.keySet().forEach(site -> merged.put(site, unions.get(merged.size())));
    return merged;
  }

  /// Each cell gives all its edges, so its outline is closed however its neighbours round.
  private void addBisectors() {
    var voronoi = new Voronoi(Vectors.of(plan.sites()));
    List<ConvexCell> parts = space == Space.GEO ? octants() : List.of(beyondTheFrame());
    linework.addEdges(
        IntStream.range(0, plan.sites().size())
            .parallel()
            .boxed()
            .flatMap(site ->
                parts.stream()
                    .flatMap(
                        part -> edgesOf(voronoi.cellWithin(part, site), voronoi.generator(site))))
            .toList());
  }

  private Stream<Edge> edgesOf(ConvexCell cell, double[] site) {
    return IntStream.range(0, cell.corners().size())
        .filter(corner -> cell.corners().get(corner).neighbour() != ConvexCell.NO_NEIGHBOUR)
        .mapToObj(corner ->
            new Edge(cell.at(corner), cell.at(corner + 1), point -> toleranceAt(point, site)));
  }

  private double toleranceAt(double[] point, double[] site) {
    return Math.max(
        Math.clamp(
            NEAR_TOLERANCE * plan.radius(), MIN_TOLERANCE_METRES, Linework.USUAL_TOLERANCE_METRES),
        FAR_TOLERANCE * (ConvexCell.distance(site, point) - plan.radius()));
  }

  private ConvexCell beyondTheFrame() {
    var box = new Envelope(frame);
    box.expandBy(frame.maxExtent());
    return ConvexCell.of(
        new double[] {box.getMinX(), box.getMinY()},
        new double[] {box.getMaxX(), box.getMinY()},
        new double[] {box.getMaxX(), box.getMaxY()},
        new double[] {box.getMinX(), box.getMaxY()});
  }

  private static List<ConvexCell> octants() {
    return IntStream.range(0, 8)
        .mapToObj(signs ->
            ConvexCell.of(
                IntStream.range(0, 3)
                    .mapToObj(axis ->
                        ConvexCell.between(new double[3], AXES[axis], (signs >> axis & 1) * 2 - 1))
                    .map(Voronoi::onSurface)
                    .toArray(double[][]::new)))
        .toList();
  }
}
