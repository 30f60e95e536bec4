package depot.cluster.tree;

import depot.cluster.rpc.HeaderAndPayload;
import java.util.List;

/// The message that travels down the tree. Its payload is the encoded query, if there is one.
///
/// @param depth of the node that receives it; the root is at 0
/// @param suspects nodes that the root suspects. No task names them, but a pin goes on from its
///   replica to the others
record TreeRequest<R>(
    TreeOperation<R> operation,
    QueryOwner owner,
    List<PartitionTask> tasks,
    int depth,
    List<String> suspects) {
  /// Suspicions are only hints, so a message carries no more than this many.
  static final int MAX_SUSPECTS = 32;

  /// Every level takes its own tasks out, so the descent ends; no real tree comes near this.
  private static final int MAX_DEPTH = 32;

  /// All but the query.
  record Header(
      TreeOperation.Kind kind,
      QueryOwner owner,
      List<PartitionTask> tasks,
      int depth,
      List<String> suspects) {
    Header {
      if (depth < 1 || depth > MAX_DEPTH) {
        throw new IllegalArgumentException("a tree request at depth " + depth);
      }
      for (PartitionTask task : tasks) {
        if (task.nodes().isEmpty()) {
          throw new IllegalArgumentException(
              "a tree request names no node for partition " + task.partition());
        }
      }
    }
  }

  /// @throws IllegalArgumentException if the query is malformed
  static TreeRequest<?> unpack(HeaderAndPayload<Header> message) {
    Header header = message.header();
    return new TreeRequest<>(
        TreeOperation.of(header.kind(), message.copyOfPayload()),
        header.owner(),
        header.tasks(),
        header.depth(),
        header.suspects());
  }

  HeaderAndPayload<Header> pack() {
    return HeaderAndPayload.of(
        new Header(operation.kind(), owner, tasks, depth, suspects), operation.encodedQuery());
  }
}
