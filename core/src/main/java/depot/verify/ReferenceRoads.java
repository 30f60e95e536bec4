package depot.verify;

import depot.geometry.Points;
import depot.geometry.RoadGraph;
import depot.plan.ByRoad;
import depot.plan.Plan;
import depot.plan.Question;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/// A plan's road map as the verifier reads it: the graph, and none of its indexes.
final class ReferenceRoads {
  final ByRoad rule;
  final RoadGraph graph;
  final ReferenceStops stops;
  final List<ReferenceStops.Snap> sites;

  private final Plan plan;

  ReferenceRoads(ByRoad rule, Plan plan) {
    this.rule = rule;
    this.plan = plan;
    graph = rule.requireMap().graph();
    stops = new ReferenceStops(graph);
    sites = snap(plan.sites());
  }

  ReferenceStops.Snap snap(Points places, int place) {
    return stops.snap(places.coordinate(place, 0), places.coordinate(place, 1));
  }

  List<ReferenceStops.Snap> snap(Points places) {
    return IntStream.range(0, places.size()).parallel().mapToObj(at -> snap(places, at)).toList();
  }

  /// Those of some drops that the rule does not skip. It counts the others.
  OrderedDrops withoutLeftOut(OrderedDrops drops, LongAdder offMap) {
    if (!rule.skipsOffMap()) {
      return drops;
    }
    OrderedDrops onMap =
        drops.select(
            IntStream.range(0, drops.size())
                .filter(place -> snap(drops.places, place).stop() >= 0)
                .toArray());
    offMap.add(drops.count() - onMap.count());
    return onMap;
  }

  /// The arcs that lead from the sites' side, or to it.
  RoadGraph.Arcs arcs(ByRoad.Direction way) {
    return way == rule.direction() ? graph.arcs() : ReferenceDijkstra.reversed(graph.arcs());
  }

  /// The time under which the plan's certificate says that too little is served. Times are whole
  /// milliseconds, so within a radius is under one more.
  long ruledOutMillis() {
    return plan.question().kind() == Question.Kind.FEWEST
        ? millis(plan.question().radius(), RoundingMode.FLOOR) + 1
        : millis(plan.lowerBound(), RoundingMode.CEILING);
  }

  static long millis(double seconds, RoundingMode rounding) {
    return BigDecimal.valueOf(Math.min(seconds, 1e12))
        .movePointRight(3)
        .setScale(0, rounding)
        .longValue();
  }

  /// Checks that the sites are on the map, and what the plan says of that.
  void report(long offMap, VerificationErrors errors) {
    for (int site = 0; site < sites.size(); site++) {
      errors.require(
          sites.get(site).stop() >= 0,
          "the site at %s is off the map",
          Verifier.text(plan.sites(), site));
    }
    var actual =
        new ByRoad.MapUse(
            rule.hash(), rule.direction().toString(), offMap, rule.requireMap().credit());
    errors.require(
        plan.details(ByRoad.MapUse.class).filter(actual::equals).isPresent(),
        "the plan's roads must have the hash %s, the direction %s, %s drops off the map and the credit '%s'",
        actual.hash(),
        actual.direction(),
        actual.offMap(),
        actual.credit());
  }
}
