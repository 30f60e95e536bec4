package depot.query;

import depot.geometry.Space;
import depot.plan.Coverage;
import depot.plan.ShardId;
import depot.search.Deadline;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;

/// Drops held by this process, as when they were read from files. They never change or go away.
public final class LocalDropSource implements DropSource {
  private final Space space;
  private final List<PartitionSnapshot> snapshots;
  private final Coverage coverage;
  private final ForkJoinPool pool;
  private final long dropsPerThread;

  /// @param pool runs the queries
  public LocalDropSource(Space space, List<PartitionSnapshot> snapshots, ForkJoinPool pool) {
    this.space = space;
    this.snapshots = List.copyOf(snapshots);
    this.coverage = new Coverage(snapshots.stream().map(PartitionSnapshot::entry).toList());
    this.pool = pool;
    this.dropsPerThread = coverage.drops() / pool.getParallelism();
  }

  @Override
  public Space space() {
    return space;
  }

  @Override
  public SortedSet<Integer> partitions() {
    return coverage.partitions();
  }

  @Override
  public Coverage pin(Deadline deadline) {
    return coverage;
  }

  @Override
  public <R> CoveredResult<R> ask(Coverage cut, PartitionQuery<R> query, Deadline deadline) {
    SortedSet<ShardId> wanted = cut.shards();
    List<PartitionSnapshot> asked =
        snapshots.stream().filter(snapshot -> wanted.contains(snapshot.shard())).toList();
    return asked.isEmpty()
        ? query.emptyCoveredResult()
        : pool.submit(() -> ask(asked, query)).join();
  }

  /// A binary tree, whose halves idle threads steal.
  private <R> CoveredResult<R> ask(List<PartitionSnapshot> asked, PartitionQuery<R> query) {
    if (asked.size() == 1) {
      return new CoveredResult<>(
          Coverage.of(asked.getFirst().entry()), answer(asked.getFirst(), query));
    }
    int half = asked.size() / 2;
    var right = pool.submit(() -> ask(asked.subList(half, asked.size()), query));
    return query.merge(ask(asked.subList(0, half), query), right.join());
  }

  /// A partition with more than a thread's share of the drops, such as one huge file, is answered
  /// in parts.
  private <R> R answer(PartitionSnapshot snapshot, PartitionQuery<R> query) {
    List<PartitionSnapshot.Layer> layers = snapshot.layers();
    if (layers.size() < 2 || snapshot.entry().drops() <= dropsPerThread) {
      return query.answer(snapshot);
    }
    int half = layers.size() / 2;
    var left = snapshot.withLayers(layers.subList(0, half));
    var right = snapshot.withLayers(layers.subList(half, layers.size()));
    var rightAnswer = pool.submit(() -> answer(right, query));
    return query.combine(answer(left, query), rightAnswer.join());
  }

  @Override
  public CompletableFuture<Optional<Boolean>> isWeighted(Coverage cut, Deadline deadline) {
    return CompletableFuture.completedFuture(new WeightedQuery(space()).askOf(this, cut, deadline));
  }

  @Override
  public long bytesMoved() {
    return 0;
  }
}
