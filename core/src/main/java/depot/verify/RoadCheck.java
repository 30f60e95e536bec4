package depot.verify;

import depot.geometry.Points;
import depot.geometry.RoadGraph;
import depot.plan.ByRoad;
import depot.plan.Plan;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/// Snaps every drop, finds its drive time, and checks the radius, the sites' figures and the
/// certificate against that. It reads the map's graph, and none of its indexes.
final class RoadCheck implements RuleCheck {
  private final Plan plan;
  private final ByRoad rule;
  private final RoadGraph graph;
  private final ReferenceStops stops;
  private final List<ReferenceStops.Snap> siteStops;

  /// For each vertex, the time of the drive with its site, and that site.
  private final int[] driveMillis;

  private final int[] siteOf;
  private final NearestSiteCounts served;
  private final DistancesCheck distances;
  private final ClaimedDrops farthestDrop;
  private final ClaimedDrops rows;
  private final LongAdder offMap = new LongAdder();

  RoadCheck(ByRoad rule, Plan plan) {
    this.plan = plan;
    this.rule = rule;
    graph = rule.requireMap().graph();
    stops = new ReferenceStops(graph);
    siteStops =
        IntStream.range(0, plan.sites().size()).mapToObj(site -> snap(plan.sites(), site)).toList();
    driveMillis = new int[graph.vertices()];
    siteOf = new int[graph.vertices()];
    Arrays.fill(driveMillis, RoadGraph.UNREACHABLE);
    if (siteStops.stream().allMatch(site -> site.stop() >= 0)) {
      new ReferenceDijkstra(arcs(ByRoad.Direction.FROM))
          .run(
              siteStops,
              RoadGraph.UNREACHABLE,
              (vertex, millis, site) -> {
                driveMillis[vertex] = millis;
                siteOf[vertex] = site;
              });
    }
    served = new NearestSiteCounts(Math.max(1, siteStops.size()));
    rows = new ClaimedDrops(plan.certificate().rows());
    distances = new DistancesCheck(plan);
    Plan.SiteStatistics statistics = plan.statistics();
    farthestDrop =
        new ClaimedDrops(
            Points.of(
                plan.space(), statistics == null ? new double[0] : statistics.farthestDrop()));
  }

  @Override
  public OrderedDrops withoutLeftOut(OrderedDrops drops) {
    if (!rule.skipsOffMap()) {
      return drops;
    }
    OrderedDrops kept =
        drops.select(
            IntStream.range(0, drops.size())
                .filter(place -> snap(drops.places, place).stop() >= 0)
                .toArray());
    offMap.add(drops.count() - kept.count());
    return kept;
  }

  @Override
  public void accept(DropsInScope drops) {
    var seconds = new double[drops.counts().length];
    var sites = new int[seconds.length];
    for (int place = 0; place < seconds.length; place++) {
      ReferenceStops.Snap snap = snap(drops.places(), place);
      seconds[place] = secondsOf(snap);
      sites[place] = snap.stop() < 0 ? 0 : siteOf[snap.stop()];
      offMap.add(snap.stop() < 0 ? drops.counts()[place] : 0);
    }
    synchronized (served) {
      for (int place = 0; place < seconds.length; place++) {
        served.add(
            new int[] {sites[place]},
            seconds[place],
            drops.counts()[place],
            drops.weights()[place]);
      }
    }
    rows.markSeen(drops.ordered());
    distances.add(seconds, drops.counts());
    Plan.SiteStatistics statistics = plan.statistics();
    if (statistics != null && statistics.farthestPartition() == drops.partition()) {
      farthestDrop.markSeen(drops.ordered());
    }
  }

  @Override
  public void writeShare(DataOutput out) throws IOException {
    served.writeShare(out);
    distances.writeShare(out);
    farthestDrop.writeShare(out);
    rows.writeShare(out);
    out.writeLong(offMap.sum());
  }

  @Override
  public void readShare(DataInput in) throws IOException {
    served.readShare(in);
    distances.readShare(in);
    farthestDrop.readShare(in);
    rows.readShare(in);
    offMap.add(in.readLong());
  }

  @Override
  public boolean ownsCertificate() {
    return true;
  }

  @Override
  public double radius() {
    return groups().values().stream().mapToDouble(NearestSiteCounts.Group::radius).max().orElse(0);
  }

  @Override
  public void report(VerificationErrors errors) {
    for (int site = 0; site < siteStops.size(); site++) {
      errors.require(
          siteStops.get(site).stop() >= 0,
          "the site at %s is off the map",
          Verifier.text(plan.sites(), site));
    }
    var actual =
        new ByRoad.MapUse(
            rule.hash(), rule.direction().toString(), offMap.sum(), rule.requireMap().credit());
    errors.require(
        plan.details(ByRoad.MapUse.class).filter(actual::equals).isPresent(),
        "the plan's roads must have the hash %s, the direction %s, %s drops off the map and the credit '%s'",
        actual.hash(),
        actual.direction(),
        actual.offMap(),
        actual.credit());
    errors.require(
        plan.radius() == radius(),
        "the radius is %s s, but the longest trip takes %s s",
        plan.radius(),
        radius());
    Plan.SiteStatistics statistics = plan.statistics();
    errors.require(statistics != null, "a plan by road must give the figures of its sites");
    if (statistics != null && siteStops.size() > 0) {
      checkStatistics(statistics, errors);
    }
    rows.unmatched()
        .forEach(row ->
            errors.require(
                false,
                "the certificate's row %s is not a covered drop",
                Verifier.text(plan.certificate().rows(), row)));
    new RoadCertificateCheck(plan, graph, stops, arcs(ByRoad.Direction.TO))
        .report(Runtime.getRuntime().availableProcessors(), errors);
  }

  private void checkStatistics(Plan.SiteStatistics statistics, VerificationErrors errors) {
    Points drop = Points.of(plan.space(), statistics.farthestDrop());
    errors.require(
        farthestDrop.unmatched().findAny().isEmpty() && secondsOf(snap(drop, 0)) == plan.radius(),
        "the farthest drop %s is not a drop of partition %s whose trip takes the whole radius",
        Verifier.text(drop, 0),
        statistics.farthestPartition());
    var groups = groups();
    new SiteStatisticsCheck(statistics, groups).report(errors);
    long drops = groups.values().stream().mapToLong(NearestSiteCounts.Group::drops).sum();
    distances.report(drops, errors);
  }

  private Map<List<Integer>, NearestSiteCounts.Group> groups() {
    var groups = new HashMap<List<Integer>, NearestSiteCounts.Group>();
    served.addTo(groups);
    return groups;
  }

  /// The arcs that lead from the sites' side, or to it.
  private RoadGraph.Arcs arcs(ByRoad.Direction way) {
    return way == rule.direction() ? graph.arcs() : ReferenceDijkstra.reversed(graph.arcs());
  }

  private ReferenceStops.Snap snap(Points places, int place) {
    return stops.snap(places.coordinate(place, 0), places.coordinate(place, 1));
  }

  private double secondsOf(ReferenceStops.Snap snap) {
    long millis =
        snap.stop() < 0 ? RoadGraph.UNREACHABLE : driveMillis[snap.stop()] + snap.legMillis();
    return millis < RoadGraph.UNREACHABLE ? (double) millis / 1000 : Double.POSITIVE_INFINITY;
  }
}
