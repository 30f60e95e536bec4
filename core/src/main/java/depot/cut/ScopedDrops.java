package depot.cut;

import depot.geometry.Space;
import depot.plan.Coverage;
import depot.plan.Plan;
import depot.plan.Scope;
import depot.query.AreaQuery;
import depot.query.CoveredResult;
import depot.query.DropSource;
import depot.query.PartitionQuery;
import depot.search.Deadline;
import depot.spatial.Area;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/// The drops of a [Scope]. The planner sees no others, so none can become a site or a row of a
/// certificate. Coverages still count all of a partition, which is how lost drops would show.
public record ScopedDrops(DropSource all, SortedSet<Integer> partitions, @Nullable Area area)
    implements DropSource {
  public static ScopedDrops of(DropSource all, Scope scope) {
    return new ScopedDrops(
        all,
        scope.hasAllPartitions() ? all.partitions() : new TreeSet<>(scope.only()),
        scope.hasArea() ? new Area(all.space(), scope.within(), scope.exclude()) : null);
  }

  @Override
  public Space space() {
    return all.space();
  }

  @Override
  public boolean acceptsWrites() {
    return all.acceptsWrites();
  }

  @Override
  public Coverage pin(Deadline deadline) {
    return all.pin(partitions, deadline);
  }

  @Override
  public Coverage pin(SortedSet<Integer> wanted, Deadline deadline) {
    var inScope = new TreeSet<>(wanted);
    inScope.retainAll(partitions);
    return all.pin(inScope, deadline);
  }

  @Override
  public <R> CoveredResult<R> ask(Coverage cut, PartitionQuery<R> query, Deadline deadline) {
    return ask(cut, query, deadline, deadline);
  }

  @Override
  public <R> CoveredResult<R> ask(
      Coverage cut, PartitionQuery<R> query, Deadline retryUntil, Deadline deadline) {
    return all.ask(cut, area == null ? query : new AreaQuery<>(area, query), retryUntil, deadline);
  }

  @Override
  public Set<Integer> absentFor(double seconds) {
    return all.absentFor(seconds);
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
