package depot.solver.hull;

import static depot.solver.hull.HalfPlanes.INDEX_BITS;

import depot.search.VectorSwitch;

/// The inner loops of a [VoronoiCell]. [VectorCellLoops] has a twin of each, which gives the same
/// results: no product is fused with a sum.
class CellLoops {
  /// Another thread initialises the subclass, and nothing here waits for it.
  @SuppressWarnings("ClassInitializationDeadlock")
  static final VectorSwitch<CellLoops> FASTEST =
      new VectorSwitch<>(new CellLoops(), () -> VectorCellLoops.create(), CellRehearsal::new);

  /// The half-plane that an edge leaves first, going anticlockwise.
  ///
  /// @param extent is added to each position along the edge. That makes it positive, so that its
  ///   bits sort as it does.
  int nextEdge(HalfPlanes planes, int edge, float extent) {
    float east = planes.east[edge];
    float north = planes.north[edge];
    float gap = planes.gaps[edge];
    int least = Integer.MAX_VALUE;
    for (int other = 0; other < planes.count; other++) {
      float sine = planes.north[other] * east - planes.east[other] * north;
      float cosine = planes.east[other] * east + planes.north[other] * north;
      float position = (planes.gaps[other] - cosine * gap) / sine + extent;
      int behind = Float.floatToRawIntBits(sine - HalfPlanes.MIN_SINE) >> 31 >>> 1;
      int key = (Float.floatToRawIntBits(position) | behind) & (Integer.MAX_VALUE - INDEX_BITS);
      least = Math.min(least, key | other);
    }
    return least & INDEX_BITS;
  }

  /// Lists, in order, those of the first `count` points of a [PackedRim] that lie in the cell and
  /// within the view's distances. Returns how many they are.
  int findInCell(float[] vectors, int count, PackedRim.View view, HalfPlanes planes, int[] found) {
    int size = 0;
    // Adjacent points are mostly beyond the same edge.
    int excluding = planes.edges[0];
    for (int point = 0; point < count; point++) {
      float east = view.east(vectors, point);
      float north = view.north(vectors, point);
      float squared = east * east + north * north;
      boolean inside =
          planes.holds(excluding, east, north)
              && squared >= view.minSquared
              && squared <= view.maxSquared;
      for (int edge = 0; inside && edge < planes.edgeCount; edge++) {
        excluding = planes.edges[edge];
        inside = planes.holds(excluding, east, north);
      }
      if (inside) {
        found[size++] = point;
      }
    }
    return size;
  }
}
