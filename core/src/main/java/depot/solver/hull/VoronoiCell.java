package depot.solver.hull;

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

  /// Each bisector adds at most one vertex to the first square. The rest is room for rounding.
  private static final int MAX_VERTICES = 2 * MAX_NEIGHBOURS;

  private static final int NO_BISECTOR = -1;

  /// In a regular cell, the squared distances to the neighbours differ by less than this ratio, and
  /// are at least this many squared radii. In a perfect lattice they are 3.
  private static final double REGULAR_RATIO = 1.2;

  private static final double REGULAR_SQUARED_RADII = 2.6;

  /// A convex polygon. The edge from each vertex to the next lies on a bisector, or on the square.
  private static final class Outline {
    final double[] east = new double[MAX_VERTICES + 1];
    final double[] north = new double[MAX_VERTICES + 1];
    final int[] bisectors = new int[MAX_VERTICES + 1];
    int size;

    void add(double vertexEast, double vertexNorth, int bisector) {
      east[size] = vertexEast;
      north[size] = vertexNorth;
      bisectors[size++] = bisector;
    }
  }

  private final Objective objective;
  private final HullRegion region;
  private final Features features;
  private final double sight;
  private final double squaredFreeRadius;

  /// On the sphere a bisector projects to a curve. Its line is exact at the target radius if the
  /// offset is multiplied by this.
  private final double offsetScale;

  /// The bisectors: a point `p` is on this site's side if `p · neighbour ≤ offset`.
  private final double[] neighbourEast = new double[MAX_NEIGHBOURS + 1];

  private final double[] neighbourNorth = new double[MAX_NEIGHBOURS + 1];
  private final double[] offsets = new double[MAX_NEIGHBOURS + 1];
  private final double[] spacings = new double[MAX_NEIGHBOURS + 1];
  private final Site[] owners = new Site[MAX_NEIGHBOURS + 1];
  private int bisectorCount;

  /// The bisectors that bound the finished cell.
  private final int[] edges = new int[MAX_VERTICES];

  private int edgeCount;
  private Outline outline = new Outline();
  private Outline spare = new Outline();

  /// No point of the cell that the site can see is farther than the root of this.
  private double squaredExtent;

  private final double[] excesses = new double[MAX_VERTICES + 1];
  private final int[] crossing = new int[MAX_VERTICES];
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
  }

  /// Those of the site that was evaluated last.
  Features features() {
    return features;
  }

  /// How many sites share an edge with the one that was evaluated last.
  int adjacentCount() {
    return edgeCount;
  }

  Site adjacent(int index) {
    return owners[edges[index]];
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
      for (int vertex = 0; vertex < outline.size; vertex++) {
        addFeaturesAt(site.frame, vertex);
      }
      addRimPoints(site);
    }
    site.moved = objective.moves().hasMoved(site);
    site.energy = features.energy() + (site.moved ? objective.moves().price() : 0);
    site.farthest = features.maxDistance();
    site.regular = isRegular();
  }

  private void computeOutline(Site site, @Nullable Site newcomer) {
    outline.size = 0;
    outline.add(sight, sight, NO_BISECTOR);
    outline.add(-sight, sight, NO_BISECTOR);
    outline.add(-sight, -sight, NO_BISECTOR);
    outline.add(sight, -sight, NO_BISECTOR);
    squaredExtent = sight * sight;
    bisectorCount = 0;
    if (newcomer != null && newcomer != site) {
      clip(site.frame, newcomer);
    }
    for (Site neighbour : site.neighbours) {
      if (neighbour != newcomer) {
        clip(site.frame, neighbour);
      }
    }
    edgeCount = 0;
    for (int vertex = 0; vertex < outline.size; vertex++) {
      if (outline.bisectors[vertex] != NO_BISECTOR) {
        edges[edgeCount++] = outline.bisectors[vertex];
      }
    }
  }

  /// Cuts off what is nearer to a neighbour, by the method of Sutherland and Hodgman.
  private void clip(Frame site, Site neighbour) {
    Frame other = neighbour.frame;
    double squaredChord = site.squaredChord(other);
    if (!neighbour.present || squaredChord > 4 * squaredExtent || squaredChord < 1e-12) {
      return;
    }
    double east = site.east(other.x, other.y);
    double north = site.north(other.x, other.y, other.z);
    double offset = offsetScale * squaredChord;
    Outline from = outline;
    int size = from.size;
    boolean cuts = false;
    for (int i = 0; i < size; i++) {
      excesses[i] = east * from.east[i] + north * from.north[i] - offset;
      cuts |= excesses[i] > 0;
    }
    if (!cuts || 3 * size > 2 * MAX_VERTICES) {
      return;
    }
    excesses[size] = excesses[0];
    from.east[size] = from.east[0];
    from.north[size] = from.north[0];
    Outline to = spare;
    to.size = 0;
    for (int i = 0; i < size; i++) {
      boolean kept = excesses[i] <= 0;
      if (kept) {
        to.add(from.east[i], from.north[i], from.bisectors[i]);
      }
      if (kept != excesses[i + 1] <= 0) {
        double share = excesses[i] / (excesses[i] - excesses[i + 1]);
        to.add(
            from.east[i] + share * (from.east[i + 1] - from.east[i]),
            from.north[i] + share * (from.north[i + 1] - from.north[i]),
            kept ? bisectorCount : from.bisectors[i]);
      }
    }
    outline = to;
    spare = from;
    neighbourEast[bisectorCount] = east;
    neighbourNorth[bisectorCount] = north;
    offsets[bisectorCount] = offset;
    spacings[bisectorCount] = Math.sqrt(east * east + north * north);
    owners[bisectorCount++] = neighbour;
    double extent = 0;
    for (int i = 0; i < to.size; i++) {
      double squared = to.east[i] * to.east[i] + to.north[i] * to.north[i];
      extent = squared > extent ? squared : extent;
    }
    squaredExtent = extent < squaredExtent ? extent : squaredExtent;
  }

  private void addFeaturesAt(Frame site, int vertex) {
    double east = outline.east[vertex];
    double north = outline.north[vertex];
    double squared = east * east + north * north;
    if (squared <= squaredFreeRadius) {
      return;
    }
    int previous = vertex == 0 ? outline.size - 1 : vertex - 1;
    int before = outline.bisectors[previous];
    int after = outline.bisectors[vertex];
    if (before != NO_BISECTOR && after != NO_BISECTOR && squared < sight * sight) {
      site.toGrid(east, north, grid);
      if (region.contains(grid[0], grid[1])) {
        features.add(site, east, north, barycentric(east, north, before, after), 1.0 / 3);
        return;
      }
    }
    if (before != NO_BISECTOR) {
      addEdgeExit(site, before, vertex, previous);
    }
    if (after != NO_BISECTOR) {
      addEdgeExit(site, after, vertex, vertex + 1 == outline.size ? 0 : vertex + 1);
    }
  }

  /// The site's barycentric coordinate of a Voronoi vertex, in its triangle with two neighbours.
  /// Negative coordinates count as zero.
  private double barycentric(double east, double north, int first, int second) {
    double area =
        neighbourEast[first] * neighbourNorth[second]
            - neighbourNorth[first] * neighbourEast[second];
    if (area == 0) {
      return 0;
    }
    double ofFirst = (east * neighbourNorth[second] - north * neighbourEast[second]) / area;
    double ofSecond = (north * neighbourEast[first] - east * neighbourNorth[first]) / area;
    double own = 1 - ofFirst - ofSecond;
    return own <= 0 ? 0 : own / (own + (ofFirst > 0 ? ofFirst : 0) + (ofSecond > 0 ? ofSecond : 0));
  }

  /// Walks along an edge from a vertex outside the region, and adds the first point inside it.
  private void addEdgeExit(Frame site, int bisector, int vertex, int otherEnd) {
    double towardsEast = neighbourEast[bisector] / spacings[bisector];
    double towardsNorth = neighbourNorth[bisector] / spacings[bisector];
    double gap = offsets[bisector] / spacings[bisector];
    if (gap >= sight) {
      return;
    }
    // Positions along the edge are measured from its point nearest to the site.
    double far = outline.north[vertex] * towardsEast - outline.east[vertex] * towardsNorth;
    double near = outline.north[otherEnd] * towardsEast - outline.east[otherEnd] * towardsNorth;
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
        neighbourEast[bisector] * boundaryEast + neighbourNorth[bisector] * boundaryNorth;
    double leverage =
        Math.abs(whole) < 1e-9
            ? 0.5
            : Math.clamp(1 - (east * boundaryEast + north * boundaryNorth) / whole, 0.0, 1.0);
    features.add(site, east, north, leverage, 0.5);
  }

  private void addRimPoints(Site site) {
    RimPoints.Nearby nearby = site.nearby(objective.rim(), sight);
    float[] gaps = nearby.gaps();
    if (gaps.length == 0) {
      return;
    }
    double extent = Math.sqrt(squaredExtent);
    double maxGap = extent + Math.sqrt(site.frame.squaredChord(nearby.anchor()));
    for (int i = 0; i < gaps.length && gaps[i] < maxGap; i++) {
      addFarthestOf(site.frame, nearby.blocks()[i], extent);
    }
  }

  /// Adds the block's farthest point within the cell.
  private void addFarthestOf(Frame site, RimPoints.Block block, double extent) {
    double east = site.east(block.x(), block.y());
    double north = site.north(block.x(), block.y(), block.z());
    double squared = east * east + north * north;
    double min = objective.freeRadius() - block.radius();
    double max = extent + block.radius();
    if ((min > 0 && squared < min * min) || squared > max * max) {
      return;
    }
    int crossingCount = 0;
    for (int i = 0; i < edgeCount; i++) {
      int edge = edges[i];
      double excess = excess(edge, east, north);
      double margin = block.radius() * spacings[edge];
      if (excess > margin) {
        return;
      }
      if (excess > -margin) {
        crossing[crossingCount++] = edge;
      }
    }
    double farthest = squaredFreeRadius;
    double[] points = block.points();
    for (int at = 0; at < points.length; at += 3) {
      double pointEast = site.east(points[at], points[at + 1]);
      double pointNorth = site.north(points[at], points[at + 1], points[at + 2]);
      squared = pointEast * pointEast + pointNorth * pointNorth;
      boolean farther = squared > farthest && squared <= sight * sight;
      for (int i = 0; farther && i < crossingCount; i++) {
        farther = excess(crossing[i], pointEast, pointNorth) <= 0;
      }
      if (farther) {
        farthest = squared;
        east = pointEast;
        north = pointNorth;
      }
    }
    if (farthest > squaredFreeRadius) {
      features.add(site, east, north, 1, 1);
    }
  }

  private double excess(int bisector, double east, double north) {
    return neighbourEast[bisector] * east + neighbourNorth[bisector] * north - offsets[bisector];
  }

  private boolean isRegular() {
    if (edgeCount != 6 || outline.size != 6) {
      return false;
    }
    double min = Double.POSITIVE_INFINITY;
    double max = 0;
    for (int i = 0; i < edgeCount; i++) {
      double offset = offsets[edges[i]];
      min = offset < min ? offset : min;
      max = offset > max ? offset : max;
    }
    return max < REGULAR_RATIO * min
        && 2 * min > REGULAR_SQUARED_RADII * objective.radius() * objective.radius();
  }
}
