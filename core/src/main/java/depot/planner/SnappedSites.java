package depot.planner;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.ByRoad;
import depot.plan.Question;
import depot.plan.RoadMap;
import depot.plan.Siting;
import depot.roads.IntMap;
import depot.roads.SnappedPlaces;
import depot.roads.StopIndex;
import depot.spatial.NearestNeighbourIndex;
import java.util.Arrays;
import java.util.HashMap;
import java.util.stream.IntStream;

/// A question's fixed depots and allowed sites, as vertices of a road map.
final class SnappedSites {
  private final RoadMap map;
  private final Siting siting;
  private final SnappedPlaces fixed;
  private final SnappedPlaces allowed;

  /// By vertex, the nearest of the candidates that snap to it.
  private final IntMap candidates = new IntMap();

  /// @throws UnanswerableException if one is off the map, and may not be skipped
  SnappedSites(Question question, ByRoad rule) {
    map = rule.requireMap();
    siting = question.siting();
    fixed = snap(question.fixedIn(Space.GEO), "given depot", false);
    if (siting instanceof Siting.Among among) {
      SnappedPlaces all = snap(among.candidates(), "candidate site", rule.skipsOffMap());
      for (int candidate = 0; candidate < all.size(); candidate++) {
        if (all.stops()[candidate] != StopIndex.OFF_MAP) {
          int entry = candidates.entry(all.stops()[candidate], candidate);
          if (all.legMillis()[candidate] < all.legMillis()[candidates.value(entry)]) {
            candidates.setValue(entry, candidate);
          }
        }
      }
      allowed =
          all.select(
              candidatesAt(IntStream.range(0, candidates.size()).map(candidates::key).sorted()));
    } else {
      int[] stops = map.stopIndex().stops();
      allowed = new SnappedPlaces(stops, new int[stops.length]);
    }
  }

  SnappedPlaces fixed() {
    return fixed;
  }

  /// By ascending stop.
  SnappedPlaces allowed() {
    return allowed;
  }

  boolean allowsEveryStop() {
    return !(siting instanceof Siting.Among);
  }

  /// Where the sites at some allowed vertices stand.
  Points places(int[] vertices) {
    return siting instanceof Siting.Among among
        ? among.candidates().select(candidatesAt(Arrays.stream(vertices)))
        : map.graph().places(vertices);
  }

  /// Allowed vertices near some earlier sites, each once. A site is passed over if a fixed depot is
  /// as near its stop.
  int[] near(Points earlier) {
    Points moved = earlier;
    if (siting instanceof Siting.Among among) {
      var index = new NearestNeighbourIndex(among.candidates(), among.tree());
      moved =
          among
              .candidates()
              .select(
                  IntStream.range(0, earlier.size())
                      .map(site -> index.to(earlier, site))
                      .toArray());
    }
    var fixedLegs = new HashMap<Integer, Integer>();
    for (int depot = 0; depot < fixed.size(); depot++) {
      fixedLegs.merge(fixed.stops()[depot], fixed.legMillis()[depot], Math::min);
    }
    SnappedPlaces sites = map.stopIndex().snapWithLegs(moved);
    return IntStream.range(0, sites.size())
        .filter(site ->
            sites.legMillis()[site]
                < fixedLegs.getOrDefault(sites.stops()[site], Integer.MAX_VALUE))
        .map(site -> sites.stops()[site])
        .filter(vertex -> vertex != StopIndex.OFF_MAP)
        .distinct()
        .toArray();
  }

  private int[] candidatesAt(IntStream vertices) {
    return vertices.map(vertex -> candidates.get(vertex, -1)).toArray();
  }

  private SnappedPlaces snap(Points sites, String kind, boolean mayBeOffMap) {
    SnappedPlaces snapped = map.stopIndex().snapWithLegs(sites);
    for (int site = 0; site < snapped.size() && !mayBeOffMap; site++) {
      if (snapped.stops()[site] == StopIndex.OFF_MAP) {
        throw new UnanswerableException(
            "the %s at %s is %s. Correct it or remove it"
                .formatted(kind, Arrays.toString(sites.at(site)), SnappedDrops.offMap(map)));
      }
    }
    return snapped;
  }
}
