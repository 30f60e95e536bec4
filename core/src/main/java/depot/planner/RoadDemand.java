package depot.planner;

import static depot.geometry.RoadGraph.UNREACHABLE;

import depot.geometry.Points;
import depot.plan.ByRoad;
import depot.plan.Siting;
import depot.roads.SnappedPlaces;
import depot.roads.StopDemand;
import depot.roads.StopIndex;
import depot.roadsearch.DriveTimes;
import depot.roadsearch.RoadNetwork;
import depot.search.cells.Allowance;
import depot.search.cells.SiteCapacities;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Optional;
import java.util.stream.IntStream;

/// One cut's drops on a road map, and what it takes to serve them.
///
/// @param drops all in the searched part
record RoadDemand(
    SearchContext context,
    SnappedDrops drops,
    SnappedSites places,
    RoadNetwork network,
    Allowance allowance,
    Optional<CapacityLimits> limits) {
  /// The longest time that is a trip.
  static final int MAX_MILLIS = UNREACHABLE - 1;

  static RoadNetwork networkOf(ByRoad rule) {
    return new RoadNetwork(rule.requireMap().graph(), rule.direction() == ByRoad.Direction.TO);
  }

  /// The whole milliseconds that are within some seconds.
  static int millisWithin(double seconds) {
    return BigDecimal.valueOf(seconds)
        .movePointRight(3)
        .min(BigDecimal.valueOf(MAX_MILLIS))
        .intValue();
  }

  StopDemand demand() {
    return drops.searched().demand();
  }

  Optional<SiteCapacities> capacities() {
    return limits.map(CapacityLimits::capacities);
  }

  SnappedPlaces snap(Points sites) {
    return drops.rule().requireMap().stopIndex().snapWithLegs(sites);
  }

  /// For each client, its nearest of some new sites and the fixed depots, and that trip with its
  /// leg.
  DriveTimes.Nearest trips(Points sites) {
    return tripsFrom(places.fixed().concat(snap(sites)));
  }

  DriveTimes.Nearest tripsFrom(SnappedPlaces sites) {
    DriveTimes.Nearest nearest = drops.searched().nearest(sites, context.untimedScheduler());
    int[] millis = nearest.millis();
    Arrays.setAll(
        millis, client -> Math.min(UNREACHABLE, millis[client] + demand().legMillis()[client]));
    return nearest;
  }

  /// The least time beyond which no more weight lies than may go unserved.
  int quantile(int[] millis) {
    int found = 0;
    long beyond = 0;
    for (int shift = 20; shift >= 0; shift -= 10) {
      var weights = new long[1 << 10];
      for (int client = 0; client < millis.length; client++) {
        if ((millis[client] ^ found) >> shift >> 10 == 0) {
          weights[(millis[client] >> shift) & (weights.length - 1)] += demand().weights()[client];
        }
      }
      int digit = weights.length - 1;
      while (beyond + weights[digit] <= allowance.uncovered()) {
        beyond += weights[digit--];
      }
      found |= digit << shift;
    }
    return found;
  }

  /// The places of the stops to which some others snap.
  Points atStops(Points others) {
    int[] stops =
        Arrays.stream(snap(others).stops()).filter(it -> it != StopIndex.OFF_MAP).toArray();
    return drops.rule().requireMap().graph().places(stops);
  }

  /// The rows of the candidates that are on the map; empty if a site may stand at any stop.
  Optional<int[]> candidateRows() {
    if (!(context.model().siting() instanceof Siting.Among among)) {
      return Optional.empty();
    }
    int[] stops = snap(among.candidates()).stops();
    return Optional.of(
        IntStream.range(0, stops.length).filter(row -> stops[row] != StopIndex.OFF_MAP).toArray());
  }

  /// The candidates that are of use. Without capacities that is the nearest to each stop.
  Optional<Points> candidates() {
    return candidateRows()
        .map(rows ->
            limits.isEmpty()
                ? places.places(places.allowed().stops())
                : ((Siting.Among) context.model().siting()).candidates().select(rows));
  }

  /// Some allowed places as sites by road: on the map, and without capacities each once.
  Points standing(Points allowed) {
    if (limits.isEmpty()) {
      return places.places(places.near(allowed));
    }
    if (places.allowsEveryStop()) {
      return atStops(allowed);
    }
    int[] stops = snap(allowed).stops();
    return allowed.select(
        IntStream.range(0, stops.length).filter(at -> stops[at] != StopIndex.OFF_MAP).toArray());
  }
}
