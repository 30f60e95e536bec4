package depot.cut;

import depot.geometry.Space;
import depot.plan.Coverage;
import depot.plan.Plan;
import depot.plan.Scope;
import depot.query.AreaFilter;
import depot.query.CoveredResult;
import depot.query.DayFilter;
import depot.query.DropFilter;
import depot.query.DropSource;
import depot.query.PartitionQuery;
import depot.search.Deadline;
import depot.spatial.Area;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/// The drops of a [Scope]. The planner sees no others, so none can become a site or a row of a
/// certificate. Coverages still count all of a partition, which is how lost drops would show.
///
/// @param only empty for all partitions, including any that are added later
/// @param filters every query is asked through these, the first innermost
public record ScopedDrops(DropSource all, SortedSet<Integer> only, List<DropFilter> filters)
    implements DropSource {
  public ScopedDrops {
    filters = List.copyOf(filters);
  }

  public static ScopedDrops of(DropSource all, Scope scope) {
    var filters = new ArrayList<DropFilter>();
    if (scope.hasArea()) {
      filters.add(new AreaFilter(Area.ofPlaces(all.space(), scope.within(), scope.exclude())));
    }
    if (scope.window().filters()) {
      filters.add(DayFilter.of(all.space(), scope.window()));
    }
    return new ScopedDrops(all, new TreeSet<>(scope.only()), filters);
  }

  /// With the drops that have no date, in place of those of its window.
  ScopedDrops onlyUndated() {
    return new ScopedDrops(
        all,
        only,
        filters.stream()
            .map(filter -> filter instanceof DayFilter ? DayFilter.onlyUndated(space()) : filter)
            .toList());
  }

  Optional<Area> area() {
    return filters.stream()
        .filter(AreaFilter.class::isInstance)
        .map(filter -> ((AreaFilter) filter).area())
        .findAny();
  }

  /// With another area in place of its own, and the same other filters.
  ScopedDrops withArea(Area area) {
    Stream<DropFilter> others = filters.stream().filter(filter -> !(filter instanceof AreaFilter));
    return new ScopedDrops(
        all, only, Stream.concat(Stream.of(new AreaFilter(area)), others).toList());
  }

  @Override
  public Space space() {
    return all.space();
  }

  @Override
  public int formatLevel() {
    return all.formatLevel();
  }

  @Override
  public boolean acceptsWrites() {
    return all.acceptsWrites();
  }

  @Override
  public SortedSet<Integer> partitions() {
    return only.isEmpty() ? all.partitions() : only;
  }

  @Override
  public Coverage pin(Deadline deadline) {
    return only.isEmpty() ? all.pin(deadline) : all.pin(only, deadline);
  }

  @Override
  public Coverage pin(SortedSet<Integer> wanted, Deadline deadline) {
    var inScope = new TreeSet<>(wanted);
    inScope.retainAll(partitions());
    return all.pin(inScope, deadline);
  }

  @Override
  public <R> CoveredResult<R> ask(Coverage cut, PartitionQuery<R> query, Deadline deadline) {
    return ask(cut, query, deadline, deadline);
  }

  @Override
  public <R> CoveredResult<R> ask(
      Coverage cut, PartitionQuery<R> query, Deadline retryUntil, Deadline deadline) {
    PartitionQuery<R> filtered = query;
    for (DropFilter filter : filters) {
      filtered = filter.around(filtered);
    }
    return all.ask(cut, filtered, retryUntil, deadline);
  }

  @Override
  public Set<Integer> absentFor(double seconds) {
    return all.absentFor(seconds);
  }

  @Override
  public Set<Integer> onlySlow() {
    return all.onlySlow();
  }

  @Override
  public CompletableFuture<Optional<Boolean>> isWeighted(Coverage cut, Deadline deadline) {
    return all.isWeighted(cut, deadline);
  }

  @Override
  public long bytesMoved() {
    return all.bytesMoved();
  }

  @Override
  public Optional<Plan.NodeTime> takeSlowestNode() {
    return all.takeSlowestNode();
  }

  @Override
  public long summaryBytesMoved() {
    return all.summaryBytesMoved();
  }
}
