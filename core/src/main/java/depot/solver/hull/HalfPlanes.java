package depot.solver.hull;

import depot.search.VectorSwitch;

/// The half-planes `p · normal ≤ gap` that may bound one Voronoi cell, in its site's tangent plane.
/// Normals are unit vectors. It is filled again for each cell.
final class HalfPlanes {
  /// An index fits in these bits.
  static final int INDEX_BITS = 63;

  /// Two lines are parallel if the sine of their angle is less.
  static final float MIN_SINE = 1e-4f;

  final float[] east = new float[INDEX_BITS + 1];
  final float[] north = new float[INDEX_BITS + 1];
  final float[] gaps = new float[INDEX_BITS + 1];
  int count;

  /// Those that do bound the cell, anticlockwise.
  final int[] edges = new int[INDEX_BITS + 1];

  int edgeCount;

  void set(int plane, double normalEast, double normalNorth, double gap) {
    east[plane] = (float) normalEast;
    north[plane] = (float) normalNorth;
    gaps[plane] = (float) gap;
  }

  boolean holds(int plane, float pointEast, float pointNorth) {
    return pointEast * east[plane] + pointNorth * north[plane] <= gaps[plane];
  }

  /// Walks round the cell from edge to edge, as gift wrapping does round a hull.
  ///
  /// @param nearest the half-plane with the least gap, which is always an edge
  /// @param extent no point of the cell is as far as this from the origin
  void findEdges(CellLoops loops, int nearest, float extent) {
    for (int padding = count; padding < count + VectorSwitch.MAX_LANES; padding++) {
      east[padding] = 0;
      north[padding] = 0;
    }
    int size = 0;
    int edge = nearest;
    for (long seen = 0; (seen >> edge & 1) == 0; edge = loops.nextEdge(this, edge, extent)) {
      seen |= 1L << edge;
      edges[size++] = edge;
    }
    // The walk may close on a parallel twin of an edge, and not on the first.
    int first = 0;
    while (edges[first] != edge) {
      first++;
    }
    edgeCount = size - first;
    if (first > 0) {
      System.arraycopy(edges, first, edges, 0, edgeCount);
    }
  }
}
