package depot.planner;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.ByRoad;
import depot.plan.Question;
import depot.plan.RoadMap;
import depot.plan.Siting;
import depot.planner.PlanStrategy.UnanswerableException;
import depot.roads.IntMap;
import depot.roads.StopIndex;
import depot.spatial.NearestNeighbourIndex;
import java.util.Arrays;
import java.util.Locale;
import java.util.stream.IntStream;

/// A question's fixed depots and allowed sites, as vertices of a road map.
final class SnappedSites {
  private final RoadMap map;
  private final Siting siting;
  private final int[] fixed;
  private final int[] allowed;

  /// By vertex, the nearest of the candidates that snap to it.
  private final IntMap candidates = new IntMap();

  /// @throws UnanswerableException if one is off the map, and may not be skipped
  SnappedSites(Question question, ByRoad rule) {
    map = rule.requireMap();
    siting = question.siting();
    fixed = snap(question.fixedIn(Space.GEO), "given depot", false);
    if (siting instanceof Siting.Among among) {
      Points all = among.candidates();
      int[] stops = snap(all, "candidate site", rule.skipsOffMap());
      for (int candidate = 0; candidate < stops.length; candidate++) {
        if (stops[candidate] != StopIndex.OFF_MAP) {
          Points stop = map.graph().places(stops[candidate]);
          int entry = candidates.entry(stops[candidate], candidate);
          if (stop.distance(0, all, candidate) < stop.distance(0, all, candidates.value(entry))) {
            candidates.setValue(entry, candidate);
          }
        }
      }
      allowed = IntStream.range(0, candidates.size()).map(candidates::key).sorted().toArray();
    } else {
      allowed = map.stopIndex().stops();
    }
  }

  int[] fixed() {
    return fixed;
  }

  /// Ascending.
  int[] allowed() {
    return allowed;
  }

  boolean allowsEveryStop() {
    return !(siting instanceof Siting.Among);
  }

  /// Where the sites at some allowed vertices stand.
  Points places(int[] vertices) {
    return siting instanceof Siting.Among among
        ? among
            .candidates()
            .select(Arrays.stream(vertices).map(vertex -> candidates.get(vertex, -1)).toArray())
        : map.graph().places(vertices);
  }

  /// Allowed vertices near some earlier sites, each once, and none that a fixed depot has.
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
    int[] taken = Arrays.stream(fixed).sorted().toArray();
    return Arrays.stream(map.stopIndex().snap(moved))
        .filter(vertex -> vertex != StopIndex.OFF_MAP && Arrays.binarySearch(taken, vertex) < 0)
        .distinct()
        .toArray();
  }

  private int[] snap(Points sites, String kind, boolean mayBeOffMap) {
    int[] stops = map.stopIndex().snap(sites);
    for (int site = 0; site < stops.length && !mayBeOffMap; site++) {
      if (stops[site] == StopIndex.OFF_MAP) {
        throw new UnanswerableException(
            String.format(
                Locale.ROOT,
                "the %s at %s is off the map, over %,d m from its roads. Correct it or remove it",
                kind,
                Arrays.toString(sites.at(site)),
                map.graph().maxLegMetres()));
      }
    }
    return stops;
  }
}
