package depot.query;

import depot.geometry.Space;
import depot.plan.Coverage;
import depot.search.Deadline;
import java.util.List;
import java.util.SortedSet;
import java.util.concurrent.ForkJoinPool;

/// Drops held by this process, as when they were read from files. They never change or go away.
public final class LocalDropSource implements DropSource {
  private final Space space;
  private final List<PartitionSnapshot> holdings;
  private final Coverage coverage;
  private final ForkJoinPool pool;
  private final long threadShare;

  /// @param pool runs the surveys
  public LocalDropSource(Space space, List<PartitionSnapshot> holdings, ForkJoinPool pool) {
    this.space = space;
    this.holdings = List.copyOf(holdings);
    this.coverage = new Coverage(holdings.stream().map(PartitionSnapshot::entry).toList());
    this.pool = pool;
    this.threadShare = coverage.drops() / pool.getParallelism();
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
  public Coverage pin(Deadline patience) {
    return coverage;
  }

  @Override
  public <R> CoveredResult<R> ask(Coverage cut, PartitionQuery<R> survey, Deadline patience) {
    SortedSet<Integer> wanted = cut.partitions();
    List<PartitionSnapshot> asked =
        holdings.stream().filter(holding -> wanted.contains(holding.partition())).toList();
    return asked.isEmpty() ? survey.none() : pool.submit(() -> ask(asked, survey)).join();
  }

  /// A binary tree, whose halves idle threads steal.
  private <R> CoveredResult<R> ask(List<PartitionSnapshot> asked, PartitionQuery<R> survey) {
    if (asked.size() == 1) {
      return new CoveredResult<>(
          Coverage.of(asked.getFirst().entry()), answer(asked.getFirst(), survey));
    }
    int half = asked.size() / 2;
    var right = pool.submit(() -> ask(asked.subList(half, asked.size()), survey));
    return survey.merge(ask(asked.subList(0, half), survey), right.join());
  }

  /// A partition with more than a thread's share of the drops, such as one huge file, is answered
  /// in parts.
  private <R> R answer(PartitionSnapshot holding, PartitionQuery<R> survey) {
    List<PartitionSnapshot.Layer> layers = holding.layers();
    if (layers.size() < 2 || holding.entry().drops() <= threadShare) {
      return survey.answer(holding);
    }
    int half = layers.size() / 2;
    var left =
        new PartitionSnapshot(holding.partition(), holding.version(), layers.subList(0, half));
    var right =
        new PartitionSnapshot(
            holding.partition(), holding.version(), layers.subList(half, layers.size()));
    var rightAnswer = pool.submit(() -> answer(right, survey));
    return survey.combine(answer(left, survey), rightAnswer.join());
  }

  @Override
  public long bytesMoved() {
    return 0;
  }
}
