package depot.roads;

import depot.geometry.Points;
import depot.geometry.RoadGraph;
import depot.geometry.Sphere;
import java.util.Arrays;
import java.util.stream.IntStream;

/// Snaps places to stops, by the rule of [RoadGraph]. It is a packed Hilbert R-tree: the vertices
/// are in that order already, so building it sorts nothing. It needs no arcs.
public final class StopIndex {
  public static final int OFF_MAP = -1;

  private static final int STOPS_PER_LEAF = 16;
  private static final double RADIUS_CENTIMETRES = Sphere.RADIUS_METRES * 100;

  private final int[] stops;

  /// The x, y and z of each stop, and then of each that is cut off.
  private final int[] positions;

  private final int indexed;
  private final int firstLeaf;

  /// The least and then the greatest x, y and z under each node. Node i has 2i and 2i + 1 below it.
  private final int[] boxes;

  private final long maxSquare;

  public StopIndex(RoadGraph graph) {
    stops = graph.stops().stream().toArray();
    int[] cutOff = graph.cutOffStops();
    indexed = stops.length + cutOff.length / 2;
    positions = new int[Math.multiplyExact(3, indexed)];
    maxSquare = Math.powExact(100L * graph.maxLegMetres(), 2);
    IntStream.range(0, stops.length)
        .parallel()
        .forEach(i ->
            locate(
                graph.latitudes()[stops[i]] / RoadGraph.UNITS_PER_DEGREE,
                graph.longitudes()[stops[i]] / RoadGraph.UNITS_PER_DEGREE,
                positions,
                3 * i));
    for (int at = 0; at < cutOff.length; at += 2) {
      locate(
          cutOff[at] / RoadGraph.UNITS_PER_DEGREE,
          cutOff[at + 1] / RoadGraph.UNITS_PER_DEGREE,
          positions,
          3 * (stops.length + at / 2));
    }
    firstLeaf = Integer.highestOneBit(2 * Math.ceilDiv(indexed, STOPS_PER_LEAF) - 1);
    boxes = new int[12 * firstLeaf];
    for (int node = 2 * firstLeaf - 1; node > 0; node--) {
      Arrays.fill(boxes, 6 * node, 6 * node + 3, Integer.MAX_VALUE);
      Arrays.fill(boxes, 6 * node + 3, 6 * node + 6, Integer.MIN_VALUE);
      if (node >= firstLeaf) {
        for (int i = startOf(node); i < startOf(node + 1); i++) {
          include(node, positions, 3 * i, 3 * i);
        }
      } else {
        include(node, boxes, 12 * node, 12 * node + 3);
        include(node, boxes, 12 * node + 6, 12 * node + 9);
      }
    }
  }

  /// All the stops, ascending. The array is shared.
  public int[] stops() {
    return stops;
  }

  /// The stop of each place, or [#OFF_MAP].
  public int[] snap(Points places) {
    return snapWithLegs(places).stops();
  }

  public SnappedPlaces snapWithLegs(Points places) {
    var snapper = new Snapper();
    var snapped = new SnappedPlaces(new int[places.size()], new int[places.size()]);
    for (int place = 0; place < places.size(); place++) {
      snapped.stops()[place] = snapper.snap(places.coordinates(), places.offset(place));
      snapped.legMillis()[place] = snapper.legMillis();
    }
    return snapped;
  }

  private void include(int node, int[] source, int least, int greatest) {
    for (int axis = 0, at = 6 * node; axis < 3; axis++, at++) {
      boxes[at] = Math.min(boxes[at], source[least + axis]);
      boxes[at + 3] = Math.max(boxes[at + 3], source[greatest + axis]);
    }
  }

  private int startOf(int leaf) {
    return Math.min(indexed, (leaf - firstLeaf) * STOPS_PER_LEAF);
  }

  private static void locate(double latitude, double longitude, int[] target, int at) {
    double north = latitude * (Math.PI / 180);
    double east = longitude * (Math.PI / 180);
    double fromAxis = RADIUS_CENTIMETRES * StrictMath.cos(north);
    target[at] = (int) Math.rint(fromAxis * StrictMath.cos(east));
    target[at + 1] = (int) Math.rint(fromAxis * StrictMath.sin(east));
    target[at + 2] = (int) Math.rint(RADIUS_CENTIMETRES * StrictMath.sin(north));
  }

  /// For one thread. It is quickest when each place is near the one before.
  public final class Snapper {
    private final int[] place = new int[3];
    private int nearest;
    private long square;

    /// The stop of the place whose latitude is at this offset, or [#OFF_MAP].
    public int snap(double[] coordinates, int offset) {
      locate(coordinates[offset], coordinates[offset + 1], place, 0);
      int node = firstLeaf + Math.min(nearest, stops.length - 1) / STOPS_PER_LEAF;
      nearest = Integer.MAX_VALUE;
      square = maxSquare;
      visit(node, 0);
      for (; node > 1; node >>= 1) {
        visit(node ^ 1, squareTo(node ^ 1));
      }
      return nearest < stops.length ? stops[nearest] : OFF_MAP;
    }

    /// The time of the last place's leg.
    public int legMillis() {
      return (int) Math.ceil(Math.sqrt((double) square) / 100) * RoadGraph.LEG_MILLIS_PER_METRE;
    }

    private void visit(int node, long squareToNode) {
      if (squareToNode > square) {
        return;
      }
      if (node < firstLeaf) {
        long left = squareTo(2 * node);
        long right = squareTo(2 * node + 1);
        int nearer = left <= right ? 2 * node : 2 * node + 1;
        visit(nearer, Math.min(left, right));
        visit(nearer ^ 1, Math.max(left, right));
        return;
      }
      for (int i = startOf(node), end = startOf(node + 1); i < end; i++) {
        long x = (long) positions[3 * i] - place[0];
        long y = (long) positions[3 * i + 1] - place[1];
        long z = (long) positions[3 * i + 2] - place[2];
        long own = x * x + y * y + z * z;
        if (own < square || (own == square && i < nearest)) {
          square = own;
          nearest = i;
        }
      }
    }

    private long squareTo(int node) {
      if (boxes[6 * node] == Integer.MAX_VALUE) {
        return Long.MAX_VALUE;
      }
      long sum = 0;
      for (int axis = 0, at = 6 * node; axis < 3; axis++, at++) {
        long gap = Math.max(0, Math.max(boxes[at] - place[axis], place[axis] - boxes[at + 3]));
        sum += gap * gap;
      }
      return sum;
    }
  }
}
