package depot.planner;

import static depot.geometry.RoadGraph.UNREACHABLE;

import depot.audit.AuditRequest;
import depot.cut.Cut;
import depot.geometry.Points;
import depot.plan.ByRoad;
import depot.plan.Certificate;
import depot.plan.Coverage;
import depot.plan.Distances;
import depot.plan.Plan;
import depot.plan.RoadMap;
import depot.planner.PlanStrategy.UnanswerableException;
import depot.query.StopDemandQuery;
import depot.roads.SnappedPlaces;
import depot.roads.StopDemand;
import depot.roadsearch.DriveTimes;
import depot.search.schedule.Scheduler;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.IntStream;

/// The drops of one cut on a road map, from which the figures of any sites follow exactly.
///
/// @param onMap the cut's coverage, counting only the drops that are in scope and snap to a stop
record SnappedDrops(
    ByRoad rule, Coverage coverage, Coverage onMap, StopDemand demand, DriveTimes times) {
  /// @throws UnanswerableException if drops are off the map, unless some remain and the rule allows
  static SnappedDrops of(Cut cut, ByRoad rule, int expectedSites, Scheduler threads) {
    RoadMap map = rule.requireMap();
    Coverage inArea = cut.inArea();
    StopDemand demand = demandOf(cut, map);
    var onMap =
        new Coverage(inArea.entries().stream().map(entry -> withoutOffMap(entry, demand)).toList());
    if (onMap.drops() == 0 || (onMap.drops() < inArea.drops() && !rule.skipsOffMap())) {
      var example = demand.offMap().firstEntry();
      throw new UnanswerableException(
          String.format(
              Locale.ROOT,
              "%,d of the %,d drops are %s, such as [%s, %s] in partition %s. %s",
              inArea.drops() - onMap.drops(),
              inArea.drops(),
              offMap(map),
              example.getValue().latitude(),
              example.getValue().longitude(),
              example.getKey(),
              onMap.drops() == 0
                  ? "Is it the map of another region?"
                  : "Leave them out with --off-map skip, or import the map with a longer --max-leg"
                      + (hasCutOffRoads(map) ? " or a lower --min-component" : "")));
    }
    DriveTimes times =
        threads.compute(loop ->
            new DriveTimes(map.hierarchy(rule.direction()), demand.stops(), expectedSites, loop));
    return new SnappedDrops(rule, cut.coverage(), onMap, demand, times);
  }

  /// Says why a place may snap to no stop, for a message.
  static String offMap(RoadMap map) {
    return String.format(
        Locale.ROOT,
        "off the map, over %,d m from its roads%s",
        map.graph().maxLegMetres(),
        hasCutOffRoads(map)
            ? " or by roads that are cut off (as on an island without a ferry)"
            : "");
  }

  private static boolean hasCutOffRoads(RoadMap map) {
    return map.graph().cutOffStops().length > 0;
  }

  /// It asks again if so many drops are off the map that too few of the others were sampled.
  private static StopDemand demandOf(Cut cut, RoadMap map) {
    long stride = AuditRequest.sampleStrideFor(cut.inArea().drops());
    StopDemand demand = cut.ask(new StopDemandQuery(map.hash(), map.stopIndex(), stride));
    long wanted = AuditRequest.sampleStrideFor(cut.inArea().drops() - demand.dropsOffMap());
    return wanted == stride
        ? demand
        : cut.ask(new StopDemandQuery(map.hash(), map.stopIndex(), wanted));
  }

  private static Coverage.Entry withoutOffMap(Coverage.Entry entry, StopDemand demand) {
    long lost =
        Optional.ofNullable(demand.offMap().get(entry.partition()))
            .map(StopDemand.OffMap::drops)
            .orElse(0L);
    return new Coverage.Entry(
        entry.partition(), entry.version(), entry.drops() - lost, entry.digest());
  }

  /// Names a client's farthest drop, for a message.
  String describe(int client) {
    return "the drop at %s in partition %s"
        .formatted(Arrays.toString(demand.farthest().at(client)), demand.partitions()[client]);
  }

  /// The figures of some sites, without the new ones that serve no drop.
  ///
  /// @param fixed how many of them, from the first, are fixed depots
  SiteEvaluation evaluate(Points sites, int fixed, Certificate certificate, Scheduler threads) {
    SnappedPlaces snapped = rule.requireMap().stopIndex().snapWithLegs(sites);
    DriveTimes.Nearest nearest = threads.compute(loop -> times.from(snapped, loop));
    var drops = new long[sites.size()];
    var weights = new long[sites.size()];
    var radii = new int[sites.size()];
    int farthest = 0;
    int radius = 0;
    for (int client = 0; client < demand.size(); client++) {
      int millis = nearest.millis()[client] + demand.legMillis()[client];
      if (millis >= UNREACHABLE) {
        throw new UnanswerableException(unreachable(client));
      }
      int site = nearest.sites()[client];
      drops[site] += demand.drops()[client];
      weights[site] += demand.weights()[client];
      radii[site] = Math.max(radii[site], millis);
      if (millis > radius) {
        radius = millis;
        farthest = client;
      }
    }
    if (Arrays.stream(drops).sum() != onMap.drops()) {
      throw new IllegalStateException(
          "the sites serve %s drops, but %s are on the map"
              .formatted(Arrays.stream(drops).sum(), onMap.drops()));
    }
    int[] kept =
        IntStream.range(0, drops.length).filter(site -> site < fixed || drops[site] > 0).toArray();
    double[] sample = demand.sampledSeconds(nearest.millis());
    var statistics =
        new Plan.SiteStatistics(
            demand.farthest().at(farthest),
            demand.partitions()[farthest],
            Arrays.stream(kept).mapToLong(site -> drops[site]).toArray(),
            Arrays.stream(kept).mapToDouble(site -> radii[site] / 1000.0).toArray(),
            null,
            sample.length == 0 ? null : Distances.of(sample, onMap.drops(), radius / 1000.0),
            Arrays.stream(kept).mapToLong(site -> weights[site]).toArray());
    var use =
        new ByRoad.MapUse(
            rule.hash(),
            rule.direction().toString(),
            demand.dropsOffMap(),
            rule.requireMap().credit());
    return new SiteEvaluation(
        coverage,
        onMap,
        sites.select(kept),
        radius / 1000.0,
        certificate,
        List.of(statistics, use),
        0,
        List.of());
  }

  String unreachable(int client) {
    return "no road joins %s to any of the given sites. Give a site that reaches it, or leave its area out with --exclude"
        .formatted(describe(client));
  }
}
