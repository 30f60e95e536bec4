package depot.territory;

import static depot.territory.ConvexCell.between;
import static depot.territory.ConvexCell.distance;
import static depot.territory.Linework.USUAL_TOLERANCE_METRES;

import depot.assign.Assigner;
import depot.assign.Trips;
import depot.geometry.Points;
import depot.geometry.RoadGraph;
import depot.geometry.Space;
import depot.geometry.Sphere;
import depot.spatial.Vectors;
import depot.territory.Linework.Edge;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.index.hprtree.HPRtree;

/// The lines along which the site changes, by road. A place has the site of its stop. So they are
/// the edges between Voronoi cells of stops with different sites, the limit of the longest leg, and
/// the outlines of what water hides from its nearest stop.
final class RoadBorders {
  /// What water hides is outlined to this share of its distance from the stop, or to a metre.
  private static final double SHADOW_RESOLUTION = 0.02;

  private static final double MIN_SHADOW_RESOLUTION_METRES = 1;

  /// A corner of a shadow is on its border, so it is sampled this share of the way to the centre.
  private static final double SAMPLE_INSET = 0.02;

  private static final int BISECTIONS = 50;

  private record Found(List<Edge> edges, List<List<double[]>> outlines) {}

  private final Assigner assigner;
  private final double maxLegMetres;
  private final Voronoi voronoi;
  private final int[] siteOfStop;
  private final int[] shores;
  private final HPRtree shoreIndex = new HPRtree();

  RoadBorders(RoadGraph graph, Assigner assigner) {
    this.assigner = assigner;
    maxLegMetres = graph.maxLegMetres();
    double[] cutOff =
        Arrays.stream(graph.cutOffStops())
            .mapToDouble(units -> units / RoadGraph.UNITS_PER_DEGREE)
            .toArray();
    Points stops =
        graph.places(graph.stops().stream().toArray()).concat(new Points(Space.GEO, cutOff));
    siteOfStop = assigner.nearest(stops).sites();
    Vectors vectors = Vectors.of(stops);
    // Snapping rounds them so, which turns the bisectors of close stops.
    Arrays.setAll(vectors.values(), at -> Math.rint(100 * vectors.values()[at]) / 100);
    voronoi = new Voronoi(vectors);
    shores = graph.shores();
    for (int piece = 0; piece < shores.length / 4; piece++) {
      double[] start = shoreEnd(2 * piece, 0);
      double[] end = shoreEnd(2 * piece + 1, start[0]);
      shoreIndex.insert(new Envelope(start[0], end[0], start[1], end[1]), piece);
    }
    shoreIndex.build();
  }

  /// It runs on the caller's fork-join pool.
  void addTo(Linework linework) {
    List<Found> found =
        IntStream.range(0, siteOfStop.length)
            .parallel()
            .mapToObj(this::around)
            .filter(it -> !it.edges().isEmpty() || !it.outlines().isEmpty())
            .toList();
    linework.addEdges(found.stream().flatMap(it -> it.edges().stream()).toList());
    found.forEach(it -> it.outlines().forEach(linework::addLine));
  }

  private Found around(int stop) {
    var found = new Found(new ArrayList<>(), new ArrayList<>());
    double[] centre = Voronoi.onSurface(voronoi.generator(stop));
    ConvexCell cell = voronoi.cellWithin(squareAround(centre), stop);
    if (cell.isEmpty()) {
      return found;
    }
    for (int corner = 0;
        siteOfStop[stop] != Trips.NO_SITE && corner < cell.corners().size();
        corner++) {
      int neighbour = cell.corners().get(corner).neighbour();
      boolean isBorder = neighbour >= 0 && siteOfStop[neighbour] != siteOfStop[stop];
      addWithinLeg(centre, cell.at(corner), cell.at(corner + 1), isBorder, found.edges());
    }
    if (shores.length > 0) {
      addShadows(stop, centre, cell, found.outlines());
    }
    return found;
  }

  /// It holds all that is within the longest leg.
  private ConvexCell squareAround(double[] centre) {
    double fromAxis = Math.hypot(centre[0], centre[1]);
    double[] east =
        fromAxis == 0
            ? new double[] {1, 0, 0}
            : new double[] {-centre[1] / fromAxis, centre[0] / fromAxis, 0};
    double rise = centre[2] / Sphere.RADIUS_METRES;
    double[] north = {-rise * east[1], rise * east[0], fromAxis / Sphere.RADIUS_METRES};
    double half = 1.01 * maxLegMetres + 1;
    var corners = new double[4][3];
    for (int corner = 0; corner < 4; corner++) {
      double x = corner == 0 || corner == 3 ? -half : half;
      double y = corner < 2 ? -half : half;
      Arrays.setAll(corners[corner], axis -> centre[axis] + x * east[axis] + y * north[axis]);
      corners[corner] = Voronoi.onSurface(corners[corner]);
    }
    return ConvexCell.of(corners);
  }

  /// What of an edge is beyond the longest leg gives way to the circle of that radius.
  private void addWithinLeg(
      double[] centre, double[] from, double[] to, boolean isBorder, List<Edge> edges) {
    double[] enters = from;
    double[] leaves = to;
    if (!isWithinLeg(centre, from) || !isWithinLeg(centre, to)) {
      double[] closest = closestTo(centre, from, to);
      if (!isWithinLeg(centre, closest)) {
        addArc(centre, onCircle(centre, from), onCircle(centre, to), edges);
        return;
      }
      if (!isWithinLeg(centre, from)) {
        enters = crossing(centre, closest, from);
        addArc(centre, onCircle(centre, from), enters, edges);
      }
      if (!isWithinLeg(centre, to)) {
        leaves = crossing(centre, closest, to);
        addArc(centre, leaves, onCircle(centre, to), edges);
      }
    }
    if (isBorder) {
      edges.add(new Edge(enters, leaves));
    }
  }

  private boolean isWithinLeg(double[] centre, double[] point) {
    return distance(centre, point) <= maxLegMetres;
  }

  private static double[] closestTo(double[] centre, double[] from, double[] to) {
    double along = 0;
    for (int axis = 0; axis < 3; axis++) {
      along += (centre[axis] - from[axis]) * (to[axis] - from[axis]);
    }
    double share = along > 0 ? Math.min(1, along / Math.pow(distance(from, to), 2)) : 0;
    return Voronoi.onSurface(between(from, to, share));
  }

  private double[] crossing(double[] centre, double[] inside, double[] outside) {
    for (int step = 0; step < BISECTIONS; step++) {
      double[] middle = Voronoi.onSurface(between(inside, outside, 0.5));
      if (isWithinLeg(centre, middle)) {
        inside = middle;
      } else {
        outside = middle;
      }
    }
    return inside;
  }

  /// A chord runs below the ground, so one step falls a little short.
  private double[] onCircle(double[] centre, double[] towards) {
    double[] point = towards;
    for (int step = 0; step < 3; step++) {
      point = Voronoi.onSurface(between(centre, point, maxLegMetres / distance(centre, point)));
    }
    return point;
  }

  private void addArc(double[] centre, double[] from, double[] to, List<Edge> edges) {
    if (Math.pow(distance(from, to), 2) <= 8 * maxLegMetres * USUAL_TOLERANCE_METRES) {
      edges.add(new Edge(from, to));
    } else {
      double[] middle = onCircle(centre, Voronoi.onSurface(between(from, to, 0.5)));
      addArc(centre, from, middle, edges);
      addArc(centre, middle, to, edges);
    }
  }

  private double[] shoreEnd(int end, double nearLongitude) {
    double longitude = shores[2 * end + 1] / RoadGraph.UNITS_PER_DEGREE;
    return new double[] {
      longitude + 360 * Math.rint((nearLongitude - longitude) / 360),
      shores[2 * end] / RoadGraph.UNITS_PER_DEGREE
    };
  }

  /// A leg stays in its stop's cell, so only the shores in that cell hide any of it.
  private void addShadows(
      int stop, double[] centre, ConvexCell cell, List<List<double[]>> outlines) {
    double[] eye = Linework.lonLatNear(centre, 0);
    var flat =
        ConvexCell.of(
            cell.corners().stream()
                .map(corner -> Linework.lonLatNear(corner.at(), eye[0]))
                .toArray(double[][]::new));
    var box = new Envelope();
    flat.corners().forEach(corner -> box.expandToInclude(corner.at()[0], corner.at()[1]));
    for (int east = -360; east <= 360; east += 360) {
      var shifted = new Envelope(box);
      shifted.translate(east, 0);
      for (Object piece : shoreIndex.query(shifted)) {
        double[] start = shoreEnd(2 * (Integer) piece, eye[0]);
        double[] end = shoreEnd(2 * (Integer) piece + 1, eye[0]);
        if (ConvexCell.turn(start, end, eye) < 0) {
          outline(stop, eye, flat.leftOf(start, end).leftOf(start, eye).leftOf(eye, end), outlines);
        }
      }
    }
  }

  /// Halves a part of a shadow until all of it has one site, and outlines it if that is not what
  /// the cell shows.
  private void outline(int stop, double[] eye, ConvexCell part, List<List<double[]>> outlines) {
    if (part.isEmpty()) {
      return;
    }
    int corners = part.corners().size();
    var centre = new double[2];
    var box = new Envelope();
    for (int corner = 0; corner < corners; corner++) {
      centre = between(centre, part.at(corner), 1.0 / (corner + 1));
      box.expandToInclude(part.at(corner)[0], part.at(corner)[1]);
    }
    var builder = new Points.Builder(Space.GEO, corners + 1);
    for (int corner = 0; corner <= corners; corner++) {
      double[] at = corner == corners ? centre : between(part.at(corner), centre, SAMPLE_INSET);
      builder.add(Linework.placeAt(Space.GEO, at[0], at[1]), 0);
    }
    Points samples = builder.build();
    var own = new Points(Space.GEO, Linework.placeAt(Space.GEO, eye[0], eye[1]));
    int[] sites = assigner.nearest(samples).sites();
    boolean isAsShown = true;
    boolean isOfOneSite = true;
    for (int sample = 0; sample <= corners; sample++) {
      boolean inReach = samples.distance(sample, own, 0) <= maxLegMetres;
      isAsShown &= sites[sample] == (inReach ? siteOfStop[stop] : Trips.NO_SITE);
      isOfOneSite &= sites[sample] == sites[corners];
    }
    if (isAsShown) {
      return;
    }
    double width = box.getWidth() * Sphere.cos(eye[1]);
    double resolution =
        Math.max(
            MIN_SHADOW_RESOLUTION_METRES, SHADOW_RESOLUTION * samples.distance(corners, own, 0));
    if (isOfOneSite || Math.max(width, box.getHeight()) * Sphere.METRES_PER_DEGREE <= resolution) {
      outlines.add(IntStream.rangeClosed(0, corners).mapToObj(part::at).toList());
      return;
    }
    double[] middle = {box.centre().x, box.centre().y};
    double[] further = middle.clone();
    further[width > box.getHeight() ? 1 : 0]++;
    outline(stop, eye, part.leftOf(middle, further), outlines);
    outline(stop, eye, part.leftOf(further, middle), outlines);
  }
}
