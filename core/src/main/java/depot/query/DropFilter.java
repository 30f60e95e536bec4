package depot.query;

import depot.geometry.Space;
import java.nio.ByteBuffer;

/// Hides some of a partition's drops from the query inside a [FilteredQuery].
public interface DropFilter {
  /// The same version of the partition, with only the drops that pass.
  PartitionSnapshot view(PartitionSnapshot all);

  /// The type of a query that it filters: one of [QueryType#FILTERS].
  QueryType type();

  Space space();

  /// How many bytes [#encode] puts.
  int encodedBytes();

  void encode(ByteBuffer bytes);

  /// The same query, on only the drops that pass.
  default <R> PartitionQuery<R> around(PartitionQuery<R> query) {
    return new FilteredQuery<>(this, query);
  }
}
