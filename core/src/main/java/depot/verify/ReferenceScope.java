package depot.verify;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Scope;
import java.util.stream.IntStream;

/// The verifier's own test of which drops of a partition are in a [Scope].
final class ReferenceScope {
  private final ReferencePointInPolygon within;
  private final ReferencePointInPolygon exclude;

  ReferenceScope(Scope scope) {
    within = new ReferencePointInPolygon(scope.within());
    exclude = new ReferencePointInPolygon(scope.exclude());
  }

  /// The indexes of the places that are in the scope.
  int[] select(Points places) {
    return IntStream.range(0, places.size()).filter(place -> isInArea(places, place)).toArray();
  }

  private boolean isInArea(Points places, int place) {
    int xAxis = places.space() == Space.GEO ? 1 : 0;
    double x = places.coordinate(place, xAxis);
    double y = places.coordinate(place, 1 - xAxis);
    return (within.isEmpty() || within.contains(x, y)) && !exclude.contains(x, y);
  }
}
