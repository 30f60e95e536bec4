package depot.cut;

import depot.audit.AuditRequest;
import depot.geometry.RoadGraph;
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
import java.util.stream.IntStream;

/// Fetches the drops of a cut as they snap to a road map.
///
/// @param byLeg see [StopDemand]
public record StopDemandFetcher(Cut cut, RoadMap map, boolean byLeg) {
  /// The most clients by leg.
  public static final int MAX_LEGS = 20_000_000;

  private static final int MAX_CLIENTS_PER_REPLY = StopDemandQuery.MAX_CLIENTS_PER_REPLY;
  private static final int SLICES_AT_ONCE = 4;

  /// Past this much growth, a node's own snapped layers are quicker than the arrivals.
  private static final double MAX_GROWTH = 1.05;

  /// What a planner fetched last. It is in no plan's share of the heap, so it is held softly.
  record Kept(String mapHash, Coverage coverage, StopDemand demand) {}

  /// All of them, sampled at the stride that suits the number on the map. Empty if they may have
  /// over [#MAX_LEGS].
  public Optional<StopDemand> all(NetCache cache) {
    Optional<StopDemand> demand =
        cache
            .stopDemand()
            .filter(kept ->
                kept.mapHash.equals(map.hash())
                    && kept.demand.byLeg() == byLeg
                    && cut.coverage().drops() <= MAX_GROWTH * kept.coverage.drops())
            .flatMap(this::raised)
            .or(() -> sliceEnds(cut.inArea().drops()).map(this::anew));
    if (cut.drops().acceptsWrites()) {
      demand.ifPresent(all -> cache.put(new Kept(map.hash(), cut.coverage(), all)));
    }
    return demand;
  }

  /// The stop before which each slice ends. By leg, the drops by stop tell how many clients a slice
  /// can have.
  private Optional<int[]> sliceEnds(long drops) {
    int vertices = map.graph().vertices();
    if (drops <= (cut.drops().acceptsWrites() ? MAX_CLIENTS_PER_REPLY : byLeg ? MAX_LEGS : drops)) {
      return Optional.of(new int[] {vertices});
    }
    if (!byLeg) {
      return Optional.of(
          IntStream.rangeClosed(1, Math.ceilDiv(vertices, MAX_CLIENTS_PER_REPLY))
              .map(slice -> Math.min(vertices, slice * MAX_CLIENTS_PER_REPLY))
              .toArray());
    }
    var plain = new StopDemandFetcher(cut, map, false);
    StopDemand byStop = plain.anew(plain.sliceEnds(drops).orElseThrow());
    IntStream.Builder ends = IntStream.builder();
    long all = 0;
    long inSlice = 0;
    for (int client = 0; client < byStop.size(); client++) {
      long legs =
          Math.min(
              byStop.drops()[client],
              1 + byStop.legMillis()[client] / RoadGraph.LEG_MILLIS_PER_METRE);
      all += legs;
      inSlice += legs;
      if (inSlice > MAX_CLIENTS_PER_REPLY && cut.drops().acceptsWrites()) {
        ends.add(byStop.stops()[client]);
        inSlice = legs;
      }
    }
    return all > MAX_LEGS ? Optional.empty() : Optional.of(ends.add(vertices).build().toArray());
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
  private StopDemand anew(int[] ends) {
    long drops = cut.inArea().drops();
    long stride = AuditRequest.sampleStrideFor(drops);
    StopDemand first = fetch(cut, stride, Coverage.NONE, ends);
    long wanted = AuditRequest.sampleStrideFor(drops - first.dropsOffMap());
    return wanted == stride ? first : fetch(cut, wanted, Coverage.NONE, ends);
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
    if (byLeg && arrived > MAX_CLIENTS_PER_REPLY) {
      return Optional.empty();
    }
    // A shard that was empty, or has opened since, is not listed, and so sends all that it has.
    Set<ShardId> changed = cut.coverage().differingFrom(earlier).shards();
    Coverage known = earlier.differingFrom(cut.coverage());
    return Optional.of(
            arrived == 0
                ? StopDemand.ofSize(0, 0, byLeg)
                : fetch(
                    cut.restrictedTo(changed),
                    sampleStride,
                    known,
                    sliceEnds(arrived).orElseThrow()))
        .filter(demand -> demand.dropsOnMap() + demand.dropsOffMap() == arrived);
  }

  private StopDemand fetch(Cut asked, long sampleStride, Coverage since, int[] ends) {
    IntFunction<StopDemand> slice =
        index ->
            asked.ask(
                new StopDemandQuery(
                    map.hash(),
                    map.stopIndex().paged(),
                    sampleStride,
                    index == 0 ? 0 : ends[index - 1],
                    ends[index],
                    since,
                    byLeg));
    // The first makes the partitions snap, and the others find that done.
    var slices = new ArrayList<>(List.of(slice.apply(0)));
    if (ends.length > 1) {
      slices.addAll(
          Scheduler.unlimited(SLICES_AT_ONCE, 0)
              .compute(loop -> loop.map(ends.length - 1, index -> slice.apply(index + 1))));
    }
    return StopDemand.concat(slices);
  }
}
