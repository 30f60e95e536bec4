package depot.cluster.tree;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonInclude;
import depot.cluster.rpc.HeaderAndPayload;
import depot.plan.Coverage;
import depot.plan.OpenLoad;
import depot.plan.Plan.NodeTime;
import depot.plan.ShardId;
import depot.query.CoveredResult;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// The message that travels up the tree: a result, and exactly what went into it. Its payload is
/// the encoded result.
///
/// @param servedBy the node that answered for each covered partition
/// @param bytesMoved over the network, below the node that responds
/// @param slowest of that node and those below it
/// @param gone the replicas among those nodes that will never have the version that was asked for
record TreeResponse<R>(
    CoveredResult<R> covered,
    Map<ShardId, String> servedBy,
    long bytesMoved,
    Optional<NodeTime> slowest,
    Set<Replica> gone) {
  /// All but the result.
  ///
  /// @param failed nodes of the request that the responding node has found to be down
  /// @param gone absent if there are none
  record Header(
      List<Served> partitions,
      List<OpenLoad> openLoads,
      long bytesMoved,
      List<String> failed,
      @JsonInclude(JsonInclude.Include.NON_ABSENT) Optional<NodeTime> slowest,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) @Nullable List<Replica> gone) {}

  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record Replica(ShardId shard, String node) {}

  /// A covered partition and the node that answered for it; an array, like a [PartitionTask].
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record Served(@JsonFormat(shape = JsonFormat.Shape.ARRAY) Coverage.Entry entry, String node) {}

  TreeResponse {
    if (!servedBy.keySet().equals(covered.coverage().shards())) {
      throw new IllegalArgumentException(
          "%s served, but %s covered".formatted(servedBy, covered.coverage()));
    }
  }

  /// So many fit a message, with the longest ids.
  private static final int MAX_OPEN_LOADS = 100_000;

  TreeResponse(CoveredResult<R> covered, Map<ShardId, String> servedBy, long bytesMoved) {
    this(covered, servedBy, bytesMoved, Optional.empty(), Set.of());
  }

  static <R> TreeResponse<R> empty(TreeOperation<R> operation) {
    return new TreeResponse<>(operation.none(), Map.of(), 0);
  }

  /// @throws IllegalArgumentException if the message is not a response to this operation
  static <R> TreeResponse<R> unpack(TreeOperation<R> operation, HeaderAndPayload<Header> message) {
    Header header = message.header();
    var servedBy = new HashMap<ShardId, String>();
    header.partitions().forEach(served -> servedBy.put(served.entry().shard(), served.node()));
    var coverage =
        new Coverage(header.partitions().stream().map(Served::entry).toList(), header.openLoads());
    return new TreeResponse<>(
        new CoveredResult<>(coverage, operation.decodeResult(message.payload())),
        servedBy,
        header.bytesMoved(),
        header.slowest(),
        header.gone() == null ? Set.of() : Set.copyOf(header.gone()));
  }

  HeaderAndPayload<Header> pack(TreeOperation<R> operation, List<String> failed) {
    List<Served> partitions =
        covered.coverage().entries().stream()
            .map(entry -> new Served(entry, requireNonNull(servedBy.get(entry.shard()))))
            .toList();
    return HeaderAndPayload.of(
        new Header(
            partitions,
            OpenLoadTotals.beyond(MAX_OPEN_LOADS, covered.coverage().openLoads()),
            bytesMoved,
            failed,
            slowest,
            List.copyOf(gone)),
        operation.encodeResult(covered.result()));
  }

  Set<ShardId> shards() {
    return servedBy.keySet();
  }

  TreeResponse<R> withBytesMoved(long bytes) {
    return new TreeResponse<>(covered, servedBy, bytes, slowest, gone);
  }

  TreeResponse<R> withSlowest(Optional<NodeTime> node) {
    return new TreeResponse<>(covered, servedBy, bytesMoved, node, gone);
  }

  TreeResponse<R> withGone(Set<Replica> replicas) {
    return new TreeResponse<>(covered, servedBy, bytesMoved, slowest, replicas);
  }
}
