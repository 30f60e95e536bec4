package depot.cut;

import depot.plan.Coverage;
import depot.plan.RoadMap;
import depot.query.StopDemandQuery;
import depot.roads.StopDemand;
import depot.search.schedule.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;

/// Fetches the drops of a cut as they snap to a road map.
public record StopDemandFetcher(Cut cut, RoadMap map) {
  /// A slice of so many stops, or so many arrivals, fills about a third of the longest message.
  private static final int MAX_CLIENTS_PER_REPLY = 1 << 19;

  private static final int SLICES_AT_ONCE = 4;

  public StopDemand all(long sampleStride) {
    return fetch(cut, sampleStride, Coverage.NONE, cut.inArea().drops());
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
    Coverage changed = earlier.differingFrom(cut.coverage());
    return Optional.of(
            arrived == 0
                ? StopDemand.ofSize(0, 0)
                : fetch(cut.restrictedTo(changed.partitions()), sampleStride, changed, arrived))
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
