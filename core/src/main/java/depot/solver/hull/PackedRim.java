package depot.solver.hull;

import depot.search.VectorSwitch;

/// The points of a [RimPoints.Nearby] list, block after block, for the [CellLoops]. Immutable.
///
/// @param vectors from the list's anchor: all first components, then all second and all third, each
///   part [VectorSwitch#padded]
/// @param ends for each block, the index after its last point
record PackedRim(RimPoints.Nearby list, float[] vectors, int[] ends) {
  static PackedRim of(RimPoints.Nearby list) {
    var ends = new int[list.blocks().length];
    int count = 0;
    for (int block = 0; block < ends.length; block++) {
      count += list.blocks()[block].points().length / 3;
      ends[block] = count;
    }
    int stride = VectorSwitch.padded(count);
    var vectors = new float[3 * stride];
    Frame anchor = list.anchor();
    int next = 0;
    for (RimPoints.Block block : list.blocks()) {
      double[] points = block.points();
      for (int at = 0; at < points.length; at += 3, next++) {
        vectors[next] = (float) (points[at] - anchor.x);
        vectors[stride + next] = (float) (points[at + 1] - anchor.y);
        vectors[2 * stride + next] = (float) (points[at + 2] - anchor.z);
      }
    }
    return new PackedRim(list, vectors, ends);
  }

  /// Takes such vectors into a site's tangent plane, and says which distances count there.
  static final class View {
    float eastX;
    float eastY;
    float northX;
    float northY;
    float northZ;
    float anchorEast;
    float anchorNorth;
    float minSquared;
    float maxSquared;

    float east(float[] vectors, int point) {
      return vectors[point] * eastX + vectors[vectors.length / 3 + point] * eastY + anchorEast;
    }

    float north(float[] vectors, int point) {
      int stride = vectors.length / 3;
      return vectors[point] * northX
          + vectors[stride + point] * northY
          + vectors[2 * stride + point] * northZ
          + anchorNorth;
    }
  }
}
