package depot.verify;

import depot.geometry.Points;
import depot.geometry.RoadGraph;
import depot.plan.ByRoad;
import depot.plan.PartialCover;
import depot.plan.Plan;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/// Snaps every drop, finds its drive time, and checks the radius, the sites' figures and the
/// certificate against that. It reads the map's graph, and none of its indexes.
final class RoadCheck implements RuleCheck {
  private final Plan plan;
  private final ByRoad rule;
  private final ReferenceRoads roads;
  private final @Nullable RoadCoverCheck cover;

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
    roads = new ReferenceRoads(rule, plan);
    cover =
        plan.question()
            .rules()
            .find(PartialCover.class)
            .map(it -> new RoadCoverCheck(it, plan, roads))
            .orElse(null);
    RoadGraph graph = roads.graph;
    List<ReferenceStops.Snap> siteStops = roads.sites;
    driveMillis = new int[graph.vertices()];
    siteOf = new int[graph.vertices()];
    Arrays.fill(driveMillis, RoadGraph.UNREACHABLE);
    if (siteStops.stream().allMatch(site -> site.stop() >= 0)) {
      new ReferenceDijkstra(roads.arcs(ByRoad.Direction.FROM))
          .run(
              siteStops,
              RoadGraph.UNREACHABLE,
              (vertex, millis, site) -> {
                driveMillis[vertex] = millis;
                siteOf[vertex] = site;
              });
    }
    served = new NearestSiteCounts(Math.max(1, siteStops.size()));
    rows = new ClaimedDrops(cover == null ? plan.certificate().rows() : Points.of(plan.space()));
    distances = new DistancesCheck(plan);
    Plan.SiteStatistics statistics = plan.statistics();
    farthestDrop =
        new ClaimedDrops(
            Points.of(
                plan.space(), statistics == null ? new double[0] : statistics.farthestDrop()));
  }

  @Override
  public OrderedDrops withoutLeftOut(OrderedDrops drops) {
    return roads.withoutLeftOut(drops, offMap);
  }

  @Override
  public void accept(DropsInScope drops) {
    var seconds = new double[drops.counts().length];
    var sites = new int[seconds.length];
    var snaps = new ReferenceStops.Snap[seconds.length];
    for (int place = 0; place < seconds.length; place++) {
      ReferenceStops.Snap snap = snap(drops.places(), place);
      snaps[place] = snap;
      seconds[place] = secondsOf(snap);
      sites[place] = snap.stop() < 0 ? 0 : siteOf[snap.stop()];
      offMap.add(snap.stop() < 0 ? drops.counts()[place] : 0);
    }
    synchronized (served) {
      for (int place = 0; place < seconds.length; place++) {
        if (cover != null) {
          cover.add(
              snaps[place],
              sites[place],
              seconds[place],
              drops.counts()[place],
              drops.weights()[place]);
          if (Double.isInfinite(seconds[place])) {
            continue;
          }
        }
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
    if (cover != null) {
      cover.writeShare(out);
    }
  }

  @Override
  public void readShare(DataInput in) throws IOException {
    served.readShare(in);
    distances.readShare(in);
    farthestDrop.readShare(in);
    rows.readShare(in);
    offMap.add(in.readLong());
    if (cover != null) {
      cover.readShare(in);
    }
  }

  @Override
  public boolean ownsCertificate() {
    return true;
  }

  @Override
  public double radius() {
    return cover == null ? longestTrip() : cover.radius();
  }

  private double longestTrip() {
    return groups().values().stream().mapToDouble(NearestSiteCounts.Group::radius).max().orElse(0);
  }

  @Override
  public void report(VerificationErrors errors) {
    roads.report(offMap.sum(), errors);
    errors.require(
        rule.skipsOffMap() || offMap.sum() == 0, "%s drops are off the map", offMap.sum());
    errors.require(
        plan.radius() == radius(),
        "the radius is %s s, but the longest trip takes %s s",
        plan.radius(),
        radius());
    Plan.SiteStatistics statistics = plan.statistics();
    errors.require(statistics != null, "a plan by road must give the figures of its sites");
    if (statistics != null && !roads.sites.isEmpty()) {
      checkStatistics(statistics, errors);
    }
    rows.unmatched()
        .forEach(row ->
            errors.require(
                false,
                "the certificate's row %s is not a covered drop",
                Verifier.text(plan.certificate().rows(), row)));
    if (cover == null) {
      new RoadCertificateCheck(plan, roads)
          .report(Runtime.getRuntime().availableProcessors(), errors);
    } else {
      cover.report(errors);
    }
  }

  private void checkStatistics(Plan.SiteStatistics statistics, VerificationErrors errors) {
    Points drop = Points.of(plan.space(), statistics.farthestDrop());
    errors.require(
        farthestDrop.unmatched().findAny().isEmpty()
            && secondsOf(snap(drop, 0)) == (cover == null ? plan.radius() : longestTrip()),
        "the farthest drop %s is not a drop of partition %s whose trip takes the whole radius",
        Verifier.text(drop, 0),
        statistics.farthestPartition());
    var groups = groups();
    new SiteStatisticsCheck(statistics, groups).report(errors);
    long drops = groups.values().stream().mapToLong(NearestSiteCounts.Group::drops).sum();
    errors.require(
        cover == null || !cover.hasUnreachedDrops() || statistics.distances() == null,
        "the plan gives distances, but no road leads to some of its drops");
    distances.report(drops, errors);
  }

  private Map<List<Integer>, NearestSiteCounts.Group> groups() {
    var groups = new HashMap<List<Integer>, NearestSiteCounts.Group>();
    served.addTo(groups);
    return groups;
  }

  private ReferenceStops.Snap snap(Points places, int place) {
    return roads.snap(places, place);
  }

  private double secondsOf(ReferenceStops.Snap snap) {
    long millis =
        snap.stop() < 0 ? RoadGraph.UNREACHABLE : driveMillis[snap.stop()] + snap.legMillis();
    return millis < RoadGraph.UNREACHABLE ? (double) millis / 1000 : Double.POSITIVE_INFINITY;
  }
}
