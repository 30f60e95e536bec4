package depot.planner;

import depot.geometry.Points;
import depot.geometry.Weights;
import depot.plan.Assignment;
import depot.plan.Certificate;
import depot.plan.PartialCover;
import depot.plan.Plan;
import depot.roads.StopDemand;
import depot.roadsearch.RoadZones;
import depot.solver.table.ShortAssignment.Row;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/// The figures that a plan by road publishes under a capacity. Each box of its [Assignment] is a
/// run of [RoadZones], and its corners are the first and the last drop of that.
record RoadAssignment(RoadService service, RoadService.Served served) {
  /// What one site serves of the zones from `first` to `last`.
  private record Part(int first, int last, int column, long weight) {}

  /// With no certificate yet, and without the new sites that serve nothing.
  SiteEvaluation evaluation() {
    RoadDemand on = service.on();
    StopDemand demand = on.demand();
    RoadZones zones = service.zones();
    Points all = on.context().fixed().concat(served.sites());
    List<Row> rows = served.rows();
    List<Part> parts = joined(rows);
    var drops = new long[all.size()];
    var weights = new long[all.size()];
    var radii = new int[all.size()];
    rows.forEach(row -> radii[row.column()] = Math.max(radii[row.column()], row.length()));
    long before = 0;
    for (int at = 0; at < parts.size(); at++) {
      Part part = parts.get(at);
      before = at > 0 && parts.get(at - 1).first == part.first ? before : 0;
      int from = zones.first(part.first);
      int to = zones.last(part.last) + 1;
      long count = Arrays.stream(demand.drops(), from, to).sum();
      long whole = Arrays.stream(demand.weights(), from, to).sum();
      drops[part.column] +=
          CapacityAudit.dropsIn(before + part.weight, whole, count)
              - CapacityAudit.dropsIn(before, whole, count);
      weights[part.column] += part.weight;
      before += part.weight;
    }
    int[] kept =
        IntStream.range(0, all.size())
            .filter(site -> site < on.context().fixed().size() || weights[site] > 0)
            .toArray();
    Row longest = rows.stream().max(Comparator.comparingInt(Row::length)).orElseThrow();
    int[] millis = on.tripsFrom(on.snap(all.select(longest.column()))).millis();
    int farthest =
        IntStream.rangeClosed(zones.first(longest.client()), zones.last(longest.client()))
            .filter(client -> millis[client] == longest.length())
            .findFirst()
            .orElseThrow();
    long unserved = on.allowance().total() - Arrays.stream(weights).sum();
    if (unserved > on.allowance().uncovered()) {
      throw new IllegalStateException("in an assignment by road, drops have no depot");
    }
    var evaluation =
        new SiteEvaluation(
            on.drops().coverage(),
            on.drops().onMap(),
            all.select(kept),
            longest.length() / 1000.0,
            Certificate.none(all.space()),
            List.of(
                new Plan.SiteStatistics(
                    demand.farthest().at(farthest),
                    demand.partitions()[farthest],
                    IntStream.of(kept).mapToLong(site -> drops[site]).toArray(),
                    IntStream.of(kept).mapToDouble(site -> radii[site] / 1000.0).toArray(),
                    null,
                    null,
                    IntStream.of(kept).mapToLong(site -> weights[site]).toArray()),
                new Assignment(
                    demand
                        .farthest()
                        .select(parts.stream().mapToInt(it -> zones.first(it.first)).toArray()),
                    demand
                        .farthest()
                        .select(parts.stream().mapToInt(it -> zones.last(it.last)).toArray()),
                    parts.stream().mapToInt(it -> Arrays.binarySearch(kept, it.column)).toArray(),
                    parts.stream().mapToLong(Part::weight).toArray()),
                on.limits().orElseThrow().outcome(),
                on.drops().mapUse()),
            0,
            List.of());
    long unservedDrops = on.drops().onMap().drops() - Arrays.stream(drops).sum();
    return on.context().model().cover().isEmpty()
        ? evaluation
        : evaluation.withDetails(
            new PartialCover.Outcome(
                false,
                new PartialCover.Beyond(unservedDrops, Weights.decimal(unserved), List.of())));
  }

  /// Joins the consecutive zones that one site serves wholly.
  private List<Part> joined(List<Row> rows) {
    var parts = new ArrayList<Part>();
    boolean lastIsWhole = false;
    for (Row row : rows) {
      boolean isWhole = row.weight() == service.zones().weights()[row.client()];
      if (isWhole
          && lastIsWhole
          && parts.getLast().column == row.column()
          && parts.getLast().last + 1 == row.client()) {
        Part last = parts.removeLast();
        parts.add(new Part(last.first, row.client(), last.column, last.weight + row.weight()));
      } else {
        parts.add(new Part(row.client(), row.client(), row.column(), row.weight()));
      }
      lastIsWhole = isWhole;
    }
    return parts;
  }
}
