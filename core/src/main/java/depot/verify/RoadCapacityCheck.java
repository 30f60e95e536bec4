package depot.verify;

import depot.geometry.Points;
import depot.geometry.RoadGraph;
import depot.plan.Assignment;
import depot.plan.ByRoad;
import depot.plan.Capacity;
import depot.plan.Plan;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/// Checks a plan by road under a [Capacity], and under any cover beside it. The boxes of its
/// assignment and of its certificate are [RoadBoxes].
final class RoadCapacityCheck implements RuleCheck {
  private final Plan plan;
  private final ReferenceRoads roads;
  private final ReferenceCapacities capacities;
  private final RoadBoxCertificateCheck certificate;
  private final Assignment assignment;
  private final int[] boxStarts;
  private final RoadBoxes boxes;

  /// For each site, the vertices within the radius, ascending, each with its time in its low half.
  private final long[][] reached;

  /// For each site, the time to the farthest drop of its boxes.
  private final AtomicLongArray longest;

  private final ClaimedDrops farthestDrop;
  private final LongAdder totalWeight = new LongAdder();
  private final LongAdder totalDrops = new LongAdder();
  private final LongAdder offMap = new LongAdder();

  RoadCapacityCheck(Capacity rule, ByRoad byRoad, Plan plan) {
    this.plan = plan;
    roads = new ReferenceRoads(byRoad, plan);
    capacities = new ReferenceCapacities(rule, plan);
    certificate = new RoadBoxCertificateCheck(plan, roads, capacities);
    assignment = AssignedLoads.statedIn(plan);
    boxStarts = assignment.boxStarts();
    boxes = new RoadBoxes(roads, assignment.boxLows(), assignment.boxHighs());
    reached = withinRadius();
    longest = new AtomicLongArray(plan.sites().size());
    Plan.SiteStatistics statistics = plan.statistics();
    farthestDrop =
        new ClaimedDrops(
            Points.of(
                plan.space(), statistics == null ? new double[0] : statistics.farthestDrop()));
  }

  private long[][] withinRadius() {
    RoadGraph.Arcs arcs = roads.arcs(ByRoad.Direction.FROM);
    long limit =
        Math.min(
            RoadGraph.UNREACHABLE, ReferenceRoads.millis(plan.radius(), RoundingMode.CEILING) + 1);
    var idle = new ConcurrentLinkedQueue<ReferenceDijkstra>();
    return roads.sites.parallelStream()
        .map(site -> {
          ReferenceDijkstra search = idle.poll();
          search = search == null ? new ReferenceDijkstra(arcs) : search;
          LongStream.Builder found = LongStream.builder();
          search.run(
              site.stop() < 0 ? List.of() : List.of(site),
              limit,
              (vertex, millis, _) -> found.add(((long) vertex << Integer.SIZE) + millis));
          idle.add(search);
          return found.build().sorted().toArray();
        })
        .toArray(long[][]::new);
  }

  /// [RoadGraph#UNREACHABLE] if the drive alone is over the plan's radius.
  private long millis(int site, ReferenceStops.Snap drop) {
    int found = Arrays.binarySearch(reached[site], (long) drop.stop() << Integer.SIZE);
    int at = found < 0 ? -found - 1 : found;
    return at < reached[site].length && reached[site][at] >> Integer.SIZE == drop.stop()
        ? (int) reached[site][at] + drop.legMillis()
        : RoadGraph.UNREACHABLE;
  }

  @Override
  public OrderedDrops withoutLeftOut(OrderedDrops drops) {
    return roads.withoutLeftOut(drops, offMap);
  }

  @Override
  public void accept(DropsInScope drops) {
    for (int place = 0; place < drops.places().size(); place++) {
      ReferenceStops.Snap drop = roads.snap(drops.places(), place);
      long count = drops.counts()[place];
      long weight = drops.weights()[place];
      offMap.add(drop.stop() < 0 ? count : 0);
      totalDrops.add(count);
      totalWeight.add(weight);
      var _ = certificate.boxes.add(drop, count, weight);
      int box = boxes.add(drop, count, weight);
      for (int row = box < 0 ? 0 : boxStarts[box]; box >= 0 && row < boxStarts[box + 1]; row++) {
        int site = assignment.sites()[row];
        longest.accumulateAndGet(site, millis(site, drop), Math::max);
      }
    }
    Plan.SiteStatistics statistics = plan.statistics();
    if (statistics != null && statistics.farthestPartition() == drops.partition()) {
      farthestDrop.markSeen(drops.ordered());
    }
  }

  @Override
  public void writeShare(DataOutput out) throws IOException {
    certificate.boxes.writeShare(out);
    boxes.writeShare(out);
    farthestDrop.writeShare(out);
    for (LongAdder sum : List.of(totalWeight, totalDrops, offMap)) {
      out.writeLong(sum.sum());
    }
    for (int site = 0; site < longest.length(); site++) {
      out.writeLong(longest.get(site));
    }
  }

  @Override
  public void readShare(DataInput in) throws IOException {
    certificate.boxes.readShare(in);
    boxes.readShare(in);
    farthestDrop.readShare(in);
    for (LongAdder sum : List.of(totalWeight, totalDrops, offMap)) {
      sum.add(in.readLong());
    }
    for (int site = 0; site < longest.length(); site++) {
      longest.accumulateAndGet(site, in.readLong(), Math::max);
    }
  }

  @Override
  public boolean ownsCertificate() {
    return true;
  }

  @Override
  public double radius() {
    return IntStream.range(0, longest.length()).mapToDouble(this::radiusOf).max().orElse(0);
  }

  private double radiusOf(int site) {
    return longest.get(site) < RoadGraph.UNREACHABLE
        ? longest.get(site) / 1000.0
        : Double.POSITIVE_INFINITY;
  }

  @Override
  public void report(VerificationErrors errors) {
    roads.report(offMap.sum(), errors);
    errors.require(
        roads.rule.skipsOffMap() || offMap.sum() == 0, "%s drops are off the map", offMap.sum());
    errors.require(boxes.areInOrder(), "the boxes of the assignment do not ascend on the map");
    var loads = new AssignedLoads(plan, assignment, boxes::weight, boxes::count, errors);
    long allowed = loads.report(capacities, totalDrops.sum(), totalWeight.sum(), errors);
    errors.require(
        plan.radius() == radius(),
        "the radius is %s s, but the longest trip that the assignment allows takes %s s",
        plan.radius(),
        radius());
    Plan.SiteStatistics stated = plan.statistics();
    if (stated != null && loads.reportStatistics(errors)) {
      checkTrips(stated, errors);
    }
    errors.require(stated != null, "a plan by road must give the figures of its sites");
    certificate.report(allowed, errors);
  }

  @Override
  public void reportUnconfirmed(VerificationErrors errors) {
    capacities.reportUnconfirmed(totalWeight.sum(), errors);
  }

  private void checkTrips(Plan.SiteStatistics stated, VerificationErrors errors) {
    errors.require(stated.nearest() == null, "a plan by road does not say how near its drops are");
    for (int site = 0; site < longest.length(); site++) {
      errors.require(
          stated.radii()[site] == radiusOf(site),
          "the longest trip of site %s takes %s s, not %s s",
          site,
          radiusOf(site),
          stated.radii()[site]);
    }
    Points place = Points.of(plan.space(), stated.farthestDrop());
    ReferenceStops.Snap drop = roads.snap(place, 0);
    int box = boxes.boxOf(drop);
    errors.require(
        farthestDrop.unmatched().findAny().isEmpty()
            && box >= 0
            && Arrays.stream(assignment.sites(), boxStarts[box], boxStarts[box + 1])
                .anyMatch(site -> millis(site, drop) / 1000.0 == plan.radius()),
        "the farthest drop %s is not a covered drop of partition %s with the longest trip",
        Verifier.text(place, 0),
        stated.farthestPartition());
  }
}
