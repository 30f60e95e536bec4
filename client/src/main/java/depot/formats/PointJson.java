package depot.formats;

import depot.geometry.Points;
import depot.geometry.Space;
import java.util.Arrays;
import java.util.function.Supplier;
import tools.jackson.databind.node.ArrayNode;

/// Points as arrays of coordinates, in the order of their space's axes.
final class PointJson {
  private PointJson() {}

  static ArrayNode toTree(Points points) {
    ArrayNode array = JsonValue.JSON.createArrayNode();
    for (int point = 0; point < points.size(); point++) {
      Arrays.stream(points.at(point)).forEach(array.addArray()::add);
    }
    return array;
  }

  static double[] read(Space space, JsonValue at) {
    double[] point = at.list().stream().mapToDouble(JsonValue::number).toArray();
    at.require(_ -> point.length == space.axes(), "a point of " + space);
    return allowed(space, point, at::path);
  }

  /// The coordinates of any number of points, once each is known to be allowed.
  static double[] allowed(Space space, double[] coordinates, Supplier<String> path) {
    for (int i = 0; i < coordinates.length; i++) {
      if (!space.allows(i % space.axes(), coordinates[i])) {
        throw new IllegalArgumentException(
            path.get()
                + ": "
                + space.describeError(i % space.axes(), coordinates[i]).orElseThrow());
      }
    }
    return coordinates;
  }
}
