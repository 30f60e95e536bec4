package depot.cluster.partition;

import depot.query.PartitionQuery;
import depot.query.PartitionSnapshot;
import java.util.Optional;

/// Answers some queries from what a higher layer keeps of this node's replicas.
public interface SummarySource {
  /// Empty if the query is not one of those.
  ///
  /// @throws java.util.concurrent.CancellationException if another replica must answer it
  <R> Optional<R> answer(PartitionQuery<R> query, PartitionSnapshot snapshot);

  /// Forgets whatever may show a drop that was removed up to this point.
  void purge(PurgePoint point);
}
