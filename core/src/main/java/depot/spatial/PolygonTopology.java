package depot.spatial;

import depot.geometry.Points;
import depot.geometry.Polygon;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/// Checks that a polygon encloses one plain area: no ring meets itself, two rings meet at one point
/// at most, and the holes are in the shell and not in each other. Every test is exact.
///
/// It is for the library, which depends on nothing. Commands and nodes use JTS, which can also
/// mend.
public final class PolygonTopology {
  /// Pairs of edges whose boxes meet. A star has a number that grows with the square of its size.
  private static final long MAX_PAIRS = 20_000_000;

  private final List<Points> rings;
  private final PolygonEdgeIndex edges;
  private final int[] ringOfEdge;
  private final Map<List<Integer>, List<Double>> contactByRings = new HashMap<>();
  private long pairs;

  private PolygonTopology(Polygon polygon) {
    rings = polygon.rings().stream().map(PolygonTopology::withoutRepeats).toList();
    for (Points ring : rings) {
      List<Double> start = List.of(ring.coordinate(0, 0), ring.coordinate(0, 1));
      require(ring.size() >= 4, "a ring has fewer than three corners", start);
    }
    edges = new PolygonEdgeIndex(List.of(new Polygon(rings)));
    ringOfEdge =
        IntStream.range(0, rings.size())
            .flatMap(ring -> IntStream.range(1, rings.get(ring).size()).map(_ -> ring))
            .toArray();
  }

  /// @throws IllegalArgumentException if it is not valid, or too intricate to tell in time
  public static void requireValid(Polygon polygon) {
    var topology = new PolygonTopology(polygon);
    IntStream.range(0, topology.ringOfEdge.length)
        .forEach(edge ->
            topology.edges.forLaterEdgesNear(edge, later -> topology.checkPair(edge, later)));
    topology.checkHoles();
  }

  private void checkPair(int edge, int later) {
    if (++pairs > MAX_PAIRS) {
      throw new IllegalArgumentException(
          "a polygon has too many long edges close together to be checked in time: simplify it");
    }
    require(!straddles(edge, later) || !straddles(later, edge), "edges cross", edges.end(edge, 0));
    var contacts = new HashSet<List<Double>>();
    for (int end = 0; end < 2; end++) {
      if (holds(edge, edges.end(later, end))) {
        contacts.add(edges.end(later, end));
      }
      if (holds(later, edges.end(edge, end))) {
        contacts.add(edges.end(edge, end));
      }
    }
    int ring = ringOfEdge[edge];
    for (List<Double> contact : contacts) {
      if (ring == ringOfEdge[later]) {
        boolean adjacent = later - edge == 1 || later - edge == rings.get(ring).size() - 2;
        require(adjacent && contacts.size() == 1, "a ring meets itself", contact);
      } else {
        // Rings that cross at a vertex must meet again.
        List<Double> first = contactByRings.putIfAbsent(List.of(ring, ringOfEdge[later]), contact);
        require(first == null || first.equals(contact), "two rings meet twice", contact);
      }
    }
  }

  /// Of a hole's first two vertices at most one is on another ring, so they tell on which side it
  /// is.
  private void checkHoles() {
    for (int ring = 0; ring < rings.size(); ring++) {
      var area = new PolygonEdgeIndex(List.of(new Polygon(List.of(rings.get(ring)))));
      for (int other = 1; other < rings.size(); other++) {
        double[] hole = rings.get(other).coordinates();
        boolean inside = area.contains(hole[0], hole[1]) && area.contains(hole[2], hole[3]);
        if (other != ring && inside != (ring == 0)) {
          String fault = ring == 0 ? "a hole is outside the shell" : "a hole is in another";
          throw invalid(fault, List.of(hole[0], hole[1]));
        }
      }
    }
  }

  private boolean straddles(int edge, int other) {
    return side(edge, edges.end(other, 0)) * side(edge, edges.end(other, 1)) < 0;
  }

  private boolean holds(int edge, List<Double> point) {
    return edges.isInBox(edge, point.get(0), point.get(1)) && side(edge, point) == 0;
  }

  private int side(int edge, List<Double> point) {
    return edges.side(edge, point.get(0), point.get(1));
  }

  private static Points withoutRepeats(Points ring) {
    return ring.select(
        IntStream.range(0, ring.size())
            .filter(vertex -> vertex == 0 || ring.distance(vertex, ring, vertex - 1) > 0)
            .toArray());
  }

  private static void require(boolean holds, String fault, List<Double> near) {
    if (!holds) {
      throw invalid(fault, near);
    }
  }

  private static IllegalArgumentException invalid(String fault, List<Double> near) {
    return new IllegalArgumentException(
        "the polygon is not valid: %s near %s".formatted(fault, near));
  }
}
