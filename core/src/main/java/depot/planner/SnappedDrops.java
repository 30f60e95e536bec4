package depot.planner;

import static depot.geometry.RoadGraph.UNREACHABLE;

import depot.audit.AuditRequest;
import depot.cut.Cut;
import depot.cut.NetCache;
import depot.cut.StopDemandFetcher;
import depot.geometry.Points;
import depot.plan.ByRoad;
import depot.plan.Certificate;
import depot.plan.Coverage;
import depot.plan.Distances;
import depot.plan.Plan;
import depot.plan.RoadMap;
import depot.plan.ShardId;
import depot.roads.Hierarchy;
import depot.roads.SnappedPlaces;
import depot.roads.StopDemand;
import depot.roadsearch.DriveTimes;
import depot.search.schedule.Scheduler;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/// The drops of one cut on a road map, from which the figures of any sites follow exactly.
///
/// @param onMap the cut's coverage, counting only the drops that are in scope and snap to a stop
/// @param searched the drops of this cut or of an ancestor
/// @param arrived the rest. They are kept apart, so that a final cut costs only what is new in it
record SnappedDrops(
    ByRoad rule,
    Coverage coverage,
    Coverage onMap,
    long sampleStride,
    Part searched,
    Part arrived) {
  /// Some of the drops, ready to be measured.
  record Part(StopDemand demand, DriveTimes times) {
    static Part of(StopDemand demand, ByRoad rule, int expectedSites, Scheduler threads) {
      Hierarchy hierarchy = rule.requireMap().hierarchy(rule.direction());
      return new Part(
          demand,
          threads.compute(loop -> new DriveTimes(hierarchy, demand.stops(), expectedSites, loop)));
    }

    DriveTimes.Nearest nearest(SnappedPlaces sites, Scheduler threads) {
      return demand.size() == 0
          ? new DriveTimes.Nearest(new int[0], new int[0])
          : threads.compute(loop -> times.from(sites, loop));
    }

    /// The longest time from some sites.
    int radius(SnappedPlaces sites, Scheduler threads) {
      int[] drives = nearest(sites, threads).millis();
      return IntStream.range(0, drives.length)
          .map(client -> drives[client] + demand.legMillis()[client])
          .max()
          .orElse(0);
    }

    /// Names a client's farthest drop, for a message.
    String describe(int client) {
      return "the drop at %s in partition %s"
          .formatted(Arrays.toString(demand.farthest().at(client)), demand.partitions()[client]);
    }

    String unreachable(int client) {
      return "no road joins %s to any of the given sites. Give a site that reaches it, or leave its area out with --exclude"
          .formatted(describe(client));
    }
  }

  /// @throws UnanswerableException if drops are off the map, unless some remain and the rule allows
  static SnappedDrops of(
      Cut cut, NetCache cache, ByRoad rule, int expectedSites, Scheduler threads) {
    StopDemand demand = new StopDemandFetcher(cut, rule.requireMap()).all(cache);
    Coverage onMap = onMap(cut, rule, demand.offMap());
    return new SnappedDrops(
        rule,
        cut.coverage(),
        onMap,
        AuditRequest.sampleStrideFor(onMap.drops()),
        Part.of(demand, rule, expectedSites, threads),
        Part.of(StopDemand.ofSize(0, 0), rule, expectedSites, threads));
  }

  /// The drops of a later cut, with the same searched part. Empty if they must be fetched anew, as
  /// after a removal.
  Optional<SnappedDrops> raisedTo(Cut cut, int expectedSites, Scheduler threads) {
    return new StopDemandFetcher(cut, rule.requireMap())
        .since(coverage, onMap.drops() + dropsOffMap(), sampleStride)
        .map(arrived.demand::merge)
        .map(late -> {
          StopDemand offMap = searched.demand.slice(0, 0).merge(late.slice(0, 0));
          return new SnappedDrops(
              rule,
              cut.coverage(),
              onMap(cut, rule, offMap.offMap()),
              sampleStride,
              searched,
              Part.of(late, rule, expectedSites, threads));
        });
  }

  /// The same drops, all in the searched part.
  SnappedDrops merged(int expectedSites, Scheduler threads) {
    return new SnappedDrops(
        rule,
        coverage,
        onMap,
        sampleStride,
        Part.of(searched.demand.merge(arrived.demand), rule, expectedSites, threads),
        Part.of(StopDemand.ofSize(0, 0), rule, expectedSites, threads));
  }

  private long dropsOffMap() {
    return searched.demand.dropsOffMap() + arrived.demand.dropsOffMap();
  }

  private static Coverage onMap(
      Cut cut, ByRoad rule, SortedMap<Integer, StopDemand.OffMap> offMap) {
    RoadMap map = rule.requireMap();
    Coverage inArea = cut.inArea();
    var onMap =
        new Coverage(inArea.entries().stream().map(entry -> withoutOffMap(entry, offMap)).toList());
    if (onMap.drops() == 0 || (onMap.drops() < inArea.drops() && !rule.skipsOffMap())) {
      ShardId shard =
          inArea.shards().stream()
              .filter(it -> offMap.containsKey(it.code()))
              .findFirst()
              .orElseThrow();
      StopDemand.OffMap example = Objects.requireNonNull(offMap.get(shard.code()));
      throw new UnanswerableException(
          String.format(
              Locale.ROOT,
              "%,d of the %,d drops are %s, such as [%s, %s] in partition %s. %s",
              inArea.drops() - onMap.drops(),
              inArea.drops(),
              offMap(map),
              example.latitude(),
              example.longitude(),
              shard.partition(),
              onMap.drops() == 0
                  ? "Is it the map of another region?"
                  : "Leave them out with --off-map skip, or import the map with a longer --max-leg"
                      + (hasCutOffRoads(map) ? " or a lower --min-component" : "")));
    }
    return onMap;
  }

  /// Says why a place may snap to no stop, for a message.
  static String offMap(RoadMap map) {
    return String.format(
        Locale.ROOT,
        "off the map, over %,d m from its roads%s%s",
        map.graph().maxLegMetres(),
        map.graph().shores().length > 0 ? " or across water from them" : "",
        hasCutOffRoads(map)
            ? " or by roads that are cut off (as on an island without a ferry)"
            : "");
  }

  private static boolean hasCutOffRoads(RoadMap map) {
    return map.graph().cutOffStops().length > 0;
  }

  private static Coverage.Entry withoutOffMap(
      Coverage.Entry entry, Map<Integer, StopDemand.OffMap> offMap) {
    long lost =
        Optional.ofNullable(offMap.get(entry.shard().code()))
            .map(StopDemand.OffMap::drops)
            .orElse(0L);
    return entry.withDrops(entry.drops() - lost);
  }

  /// The figures of some sites, without the new ones that serve no drop.
  ///
  /// @param fixed how many of them, from the first, are fixed depots
  SiteEvaluation evaluate(Points sites, int fixed, Certificate certificate, Scheduler threads) {
    SnappedPlaces snapped = rule.requireMap().stopIndex().snapWithLegs(sites);
    var drops = new long[sites.size()];
    var weights = new long[sites.size()];
    var radii = new int[sites.size()];
    DoubleStream.Builder sampled = DoubleStream.builder();
    long thinning = AuditRequest.sampleStrideFor(onMap.drops()) / sampleStride;
    var random = new SplittableRandom(onMap.drops());
    StopDemand farthestAmong = searched.demand;
    int farthest = 0;
    int radius = 0;
    for (Part part : List.of(searched, arrived)) {
      StopDemand demand = part.demand;
      DriveTimes.Nearest nearest = part.nearest(snapped, threads);
      for (int client = 0; client < demand.size(); client++) {
        int millis = nearest.millis()[client] + demand.legMillis()[client];
        if (millis >= UNREACHABLE) {
          throw new UnanswerableException(part.unreachable(client));
        }
        int site = nearest.sites()[client];
        drops[site] += demand.drops()[client];
        weights[site] += demand.weights()[client];
        radii[site] = Math.max(radii[site], millis);
        if (millis > radius) {
          radius = millis;
          farthestAmong = demand;
          farthest = client;
        }
      }
      Arrays.stream(demand.thinned(thinning, random).sampledSeconds(nearest.millis()))
          .forEach(sampled);
    }
    if (Arrays.stream(drops).sum() != onMap.drops()) {
      throw new IllegalStateException(
          "the sites serve %s drops, but %s are on the map"
              .formatted(Arrays.stream(drops).sum(), onMap.drops()));
    }
    int[] kept =
        IntStream.range(0, drops.length).filter(site -> site < fixed || drops[site] > 0).toArray();
    double[] sample = sampled.build().sorted().toArray();
    var statistics =
        new Plan.SiteStatistics(
            farthestAmong.farthest().at(farthest),
            farthestAmong.partitions()[farthest],
            Arrays.stream(kept).mapToLong(site -> drops[site]).toArray(),
            Arrays.stream(kept).mapToDouble(site -> radii[site] / 1000.0).toArray(),
            null,
            sample.length == 0 ? null : Distances.of(sample, onMap.drops(), radius / 1000.0),
            Arrays.stream(kept).mapToLong(site -> weights[site]).toArray());
    var use =
        new ByRoad.MapUse(
            rule.hash(), rule.direction().toString(), dropsOffMap(), rule.requireMap().credit());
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
}
