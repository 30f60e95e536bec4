package depot.cut;

import depot.audit.AuditRequest;
import depot.plan.Coverage;
import depot.plan.RoadMap;
import depot.plan.ShardId;
import depot.query.StopDemandQuery;
import depot.roads.StopDemand;
import depot.search.schedule.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntFunction;

/// Fetches the drops of a cut as they snap to a road map.
public record StopDemandFetcher(Cut cut, RoadMap map) {
  /// A slice of so many stops, or so many arrivals, fills about a third of the longest message.
  private static final int MAX_CLIENTS_PER_REPLY = 1 << 19;

  private static final int SLICES_AT_ONCE = 4;

  /// Past this much growth, a node's own snapped layers are quicker than the arrivals.
  private static final double MAX_GROWTH = 1.05;

  /// What a planner fetched last. It is in no plan's share of the heap, so it is held softly.
  record Kept(String mapHash, Coverage coverage, StopDemand demand) {}

  /// All of them, sampled at the stride that suits the number on the map.
  public StopDemand all(NetCache cache) {
    StopDemand demand =
        cache
            .stopDemand()
            .filter(kept ->
                kept.mapHash.equals(map.hash())
                    && cut.coverage().drops() <= MAX_GROWTH * kept.coverage.drops())
            .flatMap(this::raised)
            .orElseGet(this::anew);
    if (cut.drops().acceptsWrites()) {
      cache.put(new Kept(map.hash(), cut.coverage(), demand));
    }
    return demand;
  }

  private Optional<StopDemand> raised(Kept kept) {
    long onMap = kept.demand.dropsOnMap();
    long stride = AuditRequest.sampleStrideFor(onMap);
    return since(kept.coverage, onMap + kept.demand.dropsOffMap(), stride)
        .map(late ->
            late.merge(kept.demand)
                .thinned(
                    AuditRequest.sampleStrideFor(onMap + late.dropsOnMap()) / stride,
                    new SplittableRandom(onMap)));
  }

  /// It asks again if so many drops are off the map that too few of the others were sampled.
  private StopDemand anew() {
    long drops = cut.inArea().drops();
    long stride = AuditRequest.sampleStrideFor(drops);
    StopDemand first = fetch(cut, stride, Coverage.NONE, drops);
    long wanted = AuditRequest.sampleStrideFor(drops - first.dropsOffMap());
    return wanted == stride ? first : fetch(cut, wanted, Coverage.NONE, drops);
  }

  /// Those that an earlier cut lacks. Empty unless it is an ancestor with the same partitions, and
  /// each of them can still tell.
  ///
  /// @param earlierInScope how many of that cut's drops pass the filters
  public Optional<StopDemand> since(Coverage earlier, long earlierInScope, long sampleStride) {
    if (!earlier.partitions().equals(cut.coverage().partitions()) || !cut.descendsFrom(earlier)) {
      return Optional.empty();
    }
    long arrived = cut.inArea().drops() - earlierInScope;
    // A shard that was empty, or has opened since, is not listed, and so sends all that it has.
    Set<ShardId> changed = cut.coverage().differingFrom(earlier).shards();
    Coverage known = earlier.differingFrom(cut.coverage());
    return Optional.of(
            arrived == 0
                ? StopDemand.ofSize(0, 0)
                : fetch(cut.restrictedTo(changed), sampleStride, known, arrived))
        .filter(demand -> demand.dropsOnMap() + demand.dropsOffMap() == arrived);
  }

  private StopDemand fetch(Cut asked, long sampleStride, Coverage since, long drops) {
    int vertices = map.graph().vertices();
    int width =
        cut.drops().acceptsWrites() && drops > MAX_CLIENTS_PER_REPLY
            ? MAX_CLIENTS_PER_REPLY
            : vertices;
    IntFunction<StopDemand> slice =
        index ->
            asked.ask(
                new StopDemandQuery(
                    map.hash(),
                    map.stopIndex().paged(),
                    sampleStride,
                    index * width,
                    Math.min(vertices, (index + 1) * width),
                    since));
    // The first makes the partitions snap, and the others find that done.
    var slices = new ArrayList<>(List.of(slice.apply(0)));
    if (width < vertices) {
      slices.addAll(
          Scheduler.unlimited(SLICES_AT_ONCE, 0)
              .compute(loop ->
                  loop.map(Math.ceilDiv(vertices, width) - 1, index -> slice.apply(index + 1))));
    }
    return StopDemand.concat(slices);
  }
}
