package depot.plan;

import depot.geometry.Points;
import depot.geometry.Polygon;
import depot.geometry.Space;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/// The drops that a question is about. An empty list restricts nothing.
///
/// @param only the numbers of the partitions
/// @param within a drop must be in one of these
/// @param exclude a drop must be in none of these
/// @param window a drop must be of one of its days
public record Scope(
    List<Integer> only, List<Polygon> within, List<Polygon> exclude, DateWindow window) {

  /// All the drops.
  public static final Scope EVERYTHING = new Scope(List.of(), List.of(), List.of());

  /// The most vertices of all the polygons together. They are sent with every query, at 16 bytes
  /// each.
  public static final int MAX_VERTICES = 100_000;

  /// Sorts the partitions, and checks the number of vertices.
  public Scope {
    only = only.stream().distinct().sorted().toList();
    within = List.copyOf(within);
    exclude = List.copyOf(exclude);
    int vertices =
        Stream.concat(within.stream(), exclude.stream()).mapToInt(Polygon::vertices).sum();
    if (vertices > MAX_VERTICES) {
      throw new IllegalArgumentException(
          "within and exclude have %s vertices; simplify them to at most %s"
              .formatted(vertices, MAX_VERTICES));
    }
  }

  /// The drops of all time.
  public Scope(List<Integer> only, List<Polygon> within, List<Polygon> exclude) {
    this(only, within, exclude, DateWindow.ALL_TIME);
  }

  /// The same partitions and polygons, on other days.
  public Scope withWindow(DateWindow days) {
    return new Scope(only, within, exclude, days);
  }

  /// Whether polygons or a window may leave out some drops of a partition.
  public boolean filters() {
    return hasArea() || window.filters();
  }

  /// Whether no partition is left out.
  public boolean hasAllPartitions() {
    return only.isEmpty();
  }

  /// Whether a partition is in the scope.
  public boolean includes(int partition) {
    return only.isEmpty() || only.contains(partition);
  }

  /// Whether polygons restrict the drops.
  public boolean hasArea() {
    return !within.isEmpty() || !exclude.isEmpty();
  }

  /// Whether one plan's sites, and their ids, can follow from another's over these two scopes. A
  /// part of a scope that moves from night to night is not compared.
  boolean isOfSameSeries(Scope other) {
    return only.equals(other.only)
        && within.equals(other.within)
        && exclude.equals(other.exclude)
        && window.months().equals(other.window.months());
  }

  /// Checks the partitions of the scope against those that exist.
  ///
  /// @throws IllegalArgumentException if it names a partition that does not exist
  public void requireAmong(Set<Integer> partitions) {
    for (int partition : only) {
      if (!partitions.contains(partition)) {
        throw new IllegalArgumentException(
            "only names partition %s, which is not among the %s that exist"
                .formatted(partition, partitions.size()));
      }
    }
  }

  /// Checks the polygons against a space.
  ///
  /// @throws IllegalArgumentException if it is the Earth, and a vertex is not on it
  public void requireIn(Space space) {
    if (space == Space.GEO) {
      Stream.concat(within.stream(), exclude.stream()).forEach(Scope::requireOnEarth);
    }
  }

  private static void requireOnEarth(Polygon polygon) {
    Points shell = polygon.rings().getFirst();
    for (int vertex = 0; vertex < shell.size(); vertex++) {
      if (Math.abs(shell.coordinate(vertex, 0)) > 180
          || Math.abs(shell.coordinate(vertex, 1)) > 90) {
        throw new IllegalArgumentException(
            "a polygon's position %s is not [longitude, latitude] within ±180 and ±90"
                .formatted(Arrays.toString(shell.at(vertex))));
      }
    }
  }

  @Override
  public String toString() {
    return "Scope[only=%s, within=%s polygons, exclude=%s polygons, %s]"
        .formatted(only, within.size(), exclude.size(), window);
  }
}
