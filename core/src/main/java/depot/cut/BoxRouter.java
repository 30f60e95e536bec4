package depot.cut;

import depot.geometry.Points;
import depot.plan.Coverage;
import depot.query.CoveredResult;
import depot.query.DropSource;
import depot.query.PivotCellsQuery;
import depot.query.RoutableQuery;
import depot.search.Deadline;
import depot.spatial.CellBoxes;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// Sends each node only those of a query's boxes that are near its drops. Down the tree, every node
/// would get megabytes, and a node with one core would have to pass on sixteen copies.
///
/// Each node is first asked for its *extent*: a few boxes that hold all its drops on this very cut.
/// So the result is exactly that of the whole query. See journal/decisions/routing-boxes.md.
record BoxRouter<R>(
    DropSource drops, RoutableQuery<R> query, Deadline retryUntil, Deadline deadline) {
  /// Fewer boxes go down the tree in less time than the second round of calls takes.
  private static final int MIN_BOXES = 4_096;

  /// Fewer nodes are all children of the root, so none passes a query on.
  private static final int MIN_NODES = 17;

  private static final int EXTENT_PIVOTS = 1_024;
  private static final int SAMPLED_NODES = 8;
  private static final int MAX_CONCURRENT_CALLS = 192;

  /// Where a box is needed by more nodes than this, or by over half, the tree is better: it merges
  /// their results on the way.
  private static final int MAX_NODES_PER_BOX = 48;

  CoveredResult<R> ask(Coverage cut) {
    List<Coverage> nodes = query.boxCount() < MIN_BOXES ? List.of(cut) : drops.byNode(cut);
    if (nodes.size() >= MIN_NODES) {
      Points lows = query.lows();
      var extents = new PivotCellsQuery(lows.select(spread(EXTENT_PIVOTS, lows.size()).toArray()));
      if (areRegional(nodes, extents)) {
        return merged(concurrently(nodes, node -> askPart(node, extents)));
      }
    }
    return drops.ask(cut, query, retryUntil, deadline);
  }

  private boolean areRegional(List<Coverage> nodes, PivotCellsQuery extents) {
    List<Coverage> sample = spread(SAMPLED_NODES, nodes.size()).mapToObj(nodes::get).toList();
    double meanBoxes =
        concurrently(sample, node -> drops.ask(node, extents, retryUntil, deadline)).stream()
            .mapToInt(extent -> query.partFor(extent.result()).boxCount())
            .average()
            .orElseThrow();
    return meanBoxes * nodes.size() / query.boxCount()
        <= Math.min(MAX_NODES_PER_BOX, nodes.size() / 2);
  }

  private CoveredResult<R> askPart(Coverage node, PivotCellsQuery extents) {
    CoveredResult<CellBoxes> extent = drops.ask(node, extents, retryUntil, deadline);
    RoutableQuery.Part<R> part = query.partFor(extent.result());
    if (part.boxCount() == 0) {
      return new CoveredResult<>(extent.coverage(), query.emptyResult());
    }
    // A partition that gave no extent is not asked, since the part may lack its boxes.
    CoveredResult<R> answer = drops.ask(extent.coverage(), part.query(), retryUntil, deadline);
    return new CoveredResult<>(answer.coverage(), part.renumbered().apply(answer.result()));
  }

  private CoveredResult<R> merged(List<CoveredResult<R>> answers) {
    int half = answers.size() / 2;
    return half == 0
        ? answers.getFirst()
        : Stream.of(answers.subList(0, half), answers.subList(half, answers.size()))
            .parallel()
            .map(this::merged)
            .reduce(query::merge)
            .orElseThrow();
  }

  private static <T> List<T> concurrently(List<Coverage> nodes, Function<Coverage, T> call) {
    // The gatherer's own limit would start no further call while its oldest is slow.
    var slots = new Semaphore(MAX_CONCURRENT_CALLS);
    Function<Coverage, T> inTurn =
        node -> {
          slots.acquireUninterruptibly();
          try {
            return call.apply(node);
          } finally {
            slots.release();
          }
        };
    return nodes.stream().gather(Gatherers.mapConcurrent(nodes.size(), inTurn)).toList();
  }

  /// So many evenly spaced indexes below a size.
  private static IntStream spread(int count, int size) {
    return IntStream.range(0, count).map(i -> (int) ((long) i * size / count));
  }
}
