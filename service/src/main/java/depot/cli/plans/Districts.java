package depot.cli.plans;

import depot.geometry.Points;
import depot.geometry.Polygon;
import depot.geometry.Space;
import depot.spatial.Area;
import java.util.ArrayList;
import java.util.List;
import java.util.SequencedMap;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.index.hprtree.HPRtree;

/// Named areas. A place is in the first that has it, so that their figures add up; or else in a
/// last one, which is all the rest. Safe for any number of threads.
final class Districts {
  private final List<String> names;
  private final List<Area> areas = new ArrayList<>();
  private final HPRtree index = new HPRtree();

  Districts(Space space, SequencedMap<String, List<Polygon>> byName) {
    names = List.copyOf(byName.keySet());
    for (List<Polygon> polygons : byName.values()) {
      for (Polygon polygon : Polygon.withSeams(space, polygons)) {
        var box = new Envelope();
        Points shell = polygon.rings().getFirst();
        for (int corner = 0; corner < shell.size(); corner++) {
          box.expandToInclude(shell.coordinate(corner, 0), shell.coordinate(corner, 1));
        }
        index.insert(box, areas.size());
      }
      areas.add(Area.ofPlaces(space, polygons, List.of()));
    }
    index.build();
  }

  /// The number of the last one, and so of those that have names.
  int rest() {
    return names.size();
  }

  String name(int district) {
    return names.get(district);
  }

  int of(Points places, int place) {
    int first = rest();
    if (first > 0) {
      int xAxis = places.space() == Space.GEO ? 1 : 0;
      double x = places.coordinate(place, xAxis);
      double y = places.coordinate(place, 1 - xAxis);
      for (Object found : index.query(new Envelope(x, x, y, y))) {
        int district = (Integer) found;
        if (district < first
            && areas.get(district).contains(places.coordinates(), places.offset(place))) {
          first = district;
        }
      }
    }
    return first;
  }
}
