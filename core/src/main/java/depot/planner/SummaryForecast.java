package depot.planner;

import depot.bound.BoundSearch;
import depot.cut.Cut;
import depot.cut.HoleFetcher;
import depot.cut.HullCache;
import depot.cut.NetCache;
import depot.cut.NetFetcher;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Coverage;
import depot.plan.Question;
import depot.query.CoveredResult;
import depot.query.DropSource;
import depot.query.HullQuery;
import depot.query.OccupancyQuery;
import depot.query.PartitionQuery;
import depot.query.PartitionSummary.Kind;
import depot.query.QueryType;
import depot.search.Deadline;
import depot.search.Problem;
import depot.search.schedule.Scheduler;
import depot.solver.RadiusSearch;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.OptionalDouble;
import java.util.SortedSet;

/// Tells the data nodes which hulls and bitmap a question is likely to need, so that they make them
/// beforehand. A cold plan mostly waits for those, and their scales follow from a coarse net alone.
/// Nothing that is read here is remembered, so a wrong forecast costs only time. See
/// journal/decisions/summaries-during-a-backfill.md.
public final class SummaryForecast {
  /// The busiest machines' shards are not waited for longer than this.
  private static final double QUERY_TIMEOUT_SECONDS = 10;

  private static final double MIN_ANSWERED_SHARE = 0.9;

  private SummaryForecast() {}

  /// Asks some shards for an empty part of each likely summary. A data node then keeps that kind
  /// for all its replicas.
  ///
  /// @param partitionShare the share of the partitions that `shards` have drops of. The others may
  ///   lie in the same area or add as much each, so there may be two scales
  /// @param summaries the planner's own, whose levels a search prefers
  /// @return the kinds; none unless the drops fill areas
  /// @throws Cut.UnreachableException if many shards do not answer, or the limit is cancelled
  public static List<Kind> announce(
      Question question,
      DropSource drops,
      Coverage shards,
      double partitionShare,
      NetCache summaries,
      long heapBytes,
      Deadline limit) {
    Space space = drops.space();
    if (space.axes() != 2) {
      return List.of();
    }
    var cut = new Cut(new MostShards(drops), shards, limit, QUERY_TIMEOUT_SECONDS);
    Problem problem = Problem.of(question, space, question.k());
    Points net = DraftPlan.coarseNet(problem, new NetFetcher(cut));
    double bound = GreedySolution.on(net, problem, cut::isCancelled).certificate().lowerBound();
    OptionalDouble diagonal =
        Scheduler.unlimited(1, 0)
            .compute(loop -> BoundSearch.expectedCellDiagonal(problem, net, bound, loop));
    if (diagonal.isEmpty()) {
      return List.of();
    }
    var holes = new HoleFetcher(cut, summaries, heapBytes);
    var queries = new LinkedHashMap<Kind, PartitionQuery<?>>();
    for (double stretch : List.of(1.0, 1 / Math.sqrt(partitionShare))) {
      int level = holes.levelFor(net, stretch * diagonal.getAsDouble());
      queries.put(
          new Kind(QueryType.OCCUPANCY, level),
          new OccupancyQuery(space, level, List.of(), Coverage.NONE));
      RadiusSearch.expectedRadiusOnHulls(problem, stretch * 2 * bound).stream()
          .mapToInt(radius -> HullCache.exponentFor(space, radius))
          .filter(
              exponent -> exponent > HullQuery.MIN_EXPONENT && exponent < HullQuery.MAX_EXPONENT)
          .forEach(exponent ->
              queries.put(
                  new Kind(QueryType.HULLS, exponent),
                  new HullQuery(space, exponent, 0, Coverage.NONE)));
    }
    for (PartitionQuery<?> query : queries.values()) {
      var _ = cut.ask(query);
    }
    return List.copyOf(queries.keySet());
  }

  /// Passes the answer of nearly all shards off as that of all. No plan or cache may see one.
  private record MostShards(DropSource drops) implements DropSource {
    @Override
    public <R> CoveredResult<R> ask(Coverage cut, PartitionQuery<R> query, Deadline deadline) {
      CoveredResult<R> answer = drops.ask(cut, query, deadline);
      return answer.coverage().entries().size() >= MIN_ANSWERED_SHARE * cut.entries().size()
          ? new CoveredResult<>(cut, answer.result())
          : answer;
    }

    @Override
    public Space space() {
      return drops.space();
    }

    @Override
    public SortedSet<Integer> partitions() {
      return drops.partitions();
    }

    @Override
    public Coverage pin(Deadline deadline) {
      throw new UnsupportedOperationException("a forecast pins nothing");
    }

    @Override
    public long bytesMoved() {
      return drops.bytesMoved();
    }
  }
}
