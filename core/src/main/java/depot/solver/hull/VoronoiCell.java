package depot.solver.hull;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;

/// Computes one site's Voronoi cell in its tangent plane, and the [Features] of the region in it.
/// One instance serves site after site, on one thread.
///
/// The point of the region that is farthest from its site is a Voronoi vertex, a point at which a
/// Voronoi edge leaves the region, or a rim point. Those are the three kinds of feature.
final class VoronoiCell {
  /// The work of one evaluation, for a [depot.search.schedule.WorkClock].
  static final int OPERATIONS = 1_500;

  static final int MAX_NEIGHBOURS = 30;

  /// The first half-planes are the sides of a square around the site's sight. The others are
  /// bisectors.
  private static final int FIRST_BISECTOR = 4;

  private static final int MAX_PLANES = FIRST_BISECTOR + MAX_NEIGHBOURS + 1;

  /// In a regular cell, the squared distances to the neighbours differ by less than this ratio, and
  /// are at least this many squared radii. In a perfect lattice they are 3.
  private static final double REGULAR_RATIO = 1.2;

  private static final double REGULAR_SQUARED_RADII = 2.6;

  private final Objective objective;
  private final HullRegion region;
  private final Features features;
  private final double sight;
  private final double squaredFreeRadius;

  /// On the sphere a bisector projects to a curve. Its line is exact at the target radius if the
  /// offset is multiplied by this.
  private final double offsetScale;

  private final HalfPlanes planes = new HalfPlanes();

  /// For each bisector, the distance to its neighbour, and that one's place in the list.
  private final double[] spacings = new double[MAX_PLANES];

  private final int[] owners = new int[MAX_PLANES];
  private Site[] neighbours = {};

  /// It stands in the place after the last of the list.
  private @Nullable Site newcomer;

  /// The vertex at the start of each edge.
  private final double[] vertexEast = new double[MAX_PLANES];

  private final double[] vertexNorth = new double[MAX_PLANES];

  /// The bisectors among the edges.
  private final int[] adjacent = new int[MAX_PLANES];

  private int adjacentCount;

  /// No point of the cell that the site can see is farther than the root of this.
  private double squaredExtent;

  private final PackedRim.View view = new PackedRim.View();
  private int[] inCell = {};
  private final double[] grid = new double[3];
  private final HullRegion.Hit hit = new HullRegion.Hit();
  private long evaluations;

  VoronoiCell(Objective objective) {
    this.objective = objective;
    this.region = objective.region();
    this.features = new Features(objective);
    this.sight = objective.sight();
    this.squaredFreeRadius = objective.freeRadius() * objective.freeRadius();
    double sine = objective.radius() * region.surface().curvature();
    this.offsetScale = 0.5 * Math.sqrt(1 - sine * sine);
    planes.set(0, 1, 0, sight);
    planes.set(1, 0, 1, sight);
    planes.set(2, -1, 0, sight);
    planes.set(3, 0, -1, sight);
    view.minSquared = (float) squaredFreeRadius;
    view.maxSquared = (float) (sight * sight);
  }

  /// Those of the site that was evaluated last.
  Features features() {
    return features;
  }

  /// How many sites share an edge with the one that was evaluated last.
  int adjacentCount() {
    return adjacentCount;
  }

  Site adjacent(int index) {
    int place = owners[adjacent[index]];
    return place < neighbours.length ? neighbours[place] : requireNonNull(newcomer);
  }

  /// The work since the last call.
  long takeOperations() {
    long operations = OPERATIONS * evaluations;
    evaluations = 0;
    return operations;
  }

  /// Finds the site's features, and sets its energy and what goes with it.
  ///
  /// @param newcomer a site that may be missing from the list of neighbours
  void evaluate(Site site, @Nullable Site newcomer) {
    evaluations++;
    computeOutline(site, newcomer);
    features.clear();
    if (squaredExtent > squaredFreeRadius) {
      for (int vertex = 0; vertex < planes.edgeCount; vertex++) {
        addFeaturesAt(site.frame, vertex);
      }
      addRimPoints(site);
    }
    site.moved = objective.moves().hasMoved(site);
    site.energy = features.energy() + (site.moved ? objective.moves().price() : 0);
    site.farthest = features.maxDistance();
    site.regular = isRegular();
  }

  private void computeOutline(Site site, @Nullable Site missing) {
    neighbours = site.neighbours;
    newcomer = missing;
    planes.count = FIRST_BISECTOR;
    for (int place = 0; place <= neighbours.length; place++) {
      Site other = place < neighbours.length ? neighbours[place] : missing;
      if (other != null && other != site && other.present) {
        addBisector(site.frame, other.frame, place);
      }
    }
    int nearest = Integer.MAX_VALUE;
    for (int plane = 0; plane < planes.count; plane++) {
      int bits = Float.floatToRawIntBits(planes.gaps[plane]);
      nearest = Math.min(nearest, (bits & ~HalfPlanes.INDEX_BITS) | plane);
    }
    planes.findEdges(CellLoops.FASTEST.get(), nearest & HalfPlanes.INDEX_BITS, 2 * (float) sight);
    findVertices();
  }

  private void addBisector(Frame site, Frame other, int place) {
    double squaredChord = site.squaredChord(other);
    if (squaredChord > 4 * sight * sight || squaredChord < 1e-12) {
      return;
    }
    double east = site.east(other.x, other.y);
    double north = site.north(other.x, other.y, other.z);
    float spacing = (float) Math.sqrt((float) (east * east + north * north));
    double scale = 1 / spacing;
    planes.set(planes.count, east * scale, north * scale, offsetScale * squaredChord * scale);
    spacings[planes.count] = spacing;
    owners[planes.count++] = place;
  }

  private void findVertices() {
    adjacentCount = 0;
    double extent = 0;
    int before = planes.edges[planes.edgeCount - 1];
    for (int vertex = 0; vertex < planes.edgeCount; vertex++) {
      int after = planes.edges[vertex];
      double east = planes.east[before];
      double north = planes.north[before];
      double gap = planes.gaps[before];
      double scale = 1 / (east * planes.north[after] - north * planes.east[after]);
      double x = (gap * planes.north[after] - north * planes.gaps[after]) * scale;
      double y = (east * planes.gaps[after] - gap * planes.east[after]) * scale;
      vertexEast[vertex] = x;
      vertexNorth[vertex] = y;
      extent = Math.max(extent, x * x + y * y);
      adjacent[adjacentCount] = after;
      adjacentCount += (FIRST_BISECTOR - 1 - after) >>> 31;
      before = after;
    }
    squaredExtent = Math.min(extent, sight * sight);
  }

  private void addFeaturesAt(Frame site, int vertex) {
    double east = vertexEast[vertex];
    double north = vertexNorth[vertex];
    double squared = east * east + north * north;
    if (squared <= squaredFreeRadius) {
      return;
    }
    int previous = vertex == 0 ? planes.edgeCount - 1 : vertex - 1;
    int before = planes.edges[previous];
    int after = planes.edges[vertex];
    if (before >= FIRST_BISECTOR && after >= FIRST_BISECTOR && squared < sight * sight) {
      site.toGrid(east, north, grid);
      if (region.contains(grid[0], grid[1])) {
        features.add(site, east, north, barycentric(east, north, before, after), 1.0 / 3);
        return;
      }
    }
    if (before >= FIRST_BISECTOR) {
      addEdgeExit(site, before, vertex, previous);
    }
    if (after >= FIRST_BISECTOR) {
      addEdgeExit(site, after, vertex, vertex + 1 == planes.edgeCount ? 0 : vertex + 1);
    }
  }

  /// The site's barycentric coordinate of a Voronoi vertex, in its triangle with two neighbours.
  /// Negative coordinates count as zero.
  private double barycentric(double east, double north, int first, int second) {
    double area =
        neighbourEast(first) * neighbourNorth(second)
            - neighbourNorth(first) * neighbourEast(second);
    if (area == 0) {
      return 0;
    }
    double ofFirst = (east * neighbourNorth(second) - north * neighbourEast(second)) / area;
    double ofSecond = (north * neighbourEast(first) - east * neighbourNorth(first)) / area;
    double own = 1 - ofFirst - ofSecond;
    return own <= 0 ? 0 : own / (own + (ofFirst > 0 ? ofFirst : 0) + (ofSecond > 0 ? ofSecond : 0));
  }

  /// Walks along an edge from a vertex outside the region, and adds the first point inside it.
  private void addEdgeExit(Frame site, int bisector, int vertex, int otherEnd) {
    double towardsEast = planes.east[bisector];
    double towardsNorth = planes.north[bisector];
    double gap = planes.gaps[bisector];
    if (gap >= sight) {
      return;
    }
    // Positions along the edge are measured from its point nearest to the site.
    double far = vertexNorth[vertex] * towardsEast - vertexEast[vertex] * towardsNorth;
    double near = vertexNorth[otherEnd] * towardsEast - vertexEast[otherEnd] * towardsNorth;
    double sign = far < 0 ? -1 : 1;
    far = Math.min(sign * far, Math.sqrt(sight * sight - gap * gap));
    near = Math.max(sign * near, Math.sqrt(Math.max(0, squaredFreeRadius - gap * gap)));
    if (near >= far) {
      return;
    }
    double footEast = gap * towardsEast;
    double footNorth = gap * towardsNorth;
    double alongEast = -sign * towardsNorth;
    double alongNorth = sign * towardsEast;
    site.toGrid(footEast + far * alongEast, footNorth + far * alongNorth, grid);
    double column = grid[0];
    double row = grid[1];
    site.toGrid(footEast + near * alongEast, footNorth + near * alongNorth, grid);
    if (!region.firstHit(column, row, grid[0] - column, grid[1] - row, hit)) {
      return;
    }
    double position = far + hit.share * (near - far);
    double east = footEast + position * alongEast;
    double north = footNorth + position * alongNorth;
    // The point slides along the region's boundary as the site moves.
    double boundaryEast = -hit.normalY * site.cellWidth;
    double boundaryNorth = hit.normalX;
    double whole =
        neighbourEast(bisector) * boundaryEast + neighbourNorth(bisector) * boundaryNorth;
    double leverage =
        Math.abs(whole) < 1e-9
            ? 0.5
            : Math.clamp(1 - (east * boundaryEast + north * boundaryNorth) / whole, 0.0, 1.0);
    features.add(site, east, north, leverage, 0.5);
  }

  private double neighbourEast(int bisector) {
    return planes.east[bisector] * spacings[bisector];
  }

  private double neighbourNorth(int bisector) {
    return planes.north[bisector] * spacings[bisector];
  }

  /// Adds each block's farthest point within the cell.
  private void addRimPoints(Site site) {
    PackedRim rim = site.nearby(objective.rim(), sight);
    float[] vectors = rim.vectors();
    int count = findInCell(site.frame, rim);
    for (int next = 0, block = 0; next < count; ) {
      while (rim.ends()[block] <= inCell[next]) {
        block++;
      }
      double east = 0;
      double north = 0;
      for (; next < count && inCell[next] < rim.ends()[block]; next++) {
        double pointEast = view.east(vectors, inCell[next]);
        double pointNorth = view.north(vectors, inCell[next]);
        if (pointEast * pointEast + pointNorth * pointNorth > east * east + north * north) {
          east = pointEast;
          north = pointNorth;
        }
      }
      features.add(site.frame, east, north, 1, 1);
    }
  }

  private int findInCell(Frame site, PackedRim rim) {
    int blocks = rim.ends().length;
    if (blocks == 0) {
      return 0;
    }
    Frame anchor = rim.list().anchor();
    double maxGap = Math.sqrt(squaredExtent) + Math.sqrt(site.squaredChord(anchor));
    while (rim.list().gaps()[blocks - 1] >= maxGap) {
      if (--blocks == 0) {
        return 0;
      }
    }
    if (inCell.length < rim.vectors().length / 3) {
      inCell = new int[rim.vectors().length];
    }
    site.aim(view, anchor);
    return CellLoops.FASTEST
        .get()
        .findInCell(rim.vectors(), rim.ends()[blocks - 1], view, planes, inCell);
  }

  private boolean isRegular() {
    if (adjacentCount != 6 || planes.edgeCount != 6) {
      return false;
    }
    double min = Double.POSITIVE_INFINITY;
    double max = 0;
    for (int i = 0; i < adjacentCount; i++) {
      double offset = planes.gaps[adjacent[i]] * spacings[adjacent[i]];
      min = offset < min ? offset : min;
      max = offset > max ? offset : max;
    }
    return max < REGULAR_RATIO * min
        && 2 * min > REGULAR_SQUARED_RADII * objective.radius() * objective.radius();
  }
}
