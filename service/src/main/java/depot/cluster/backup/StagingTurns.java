package depot.cluster.backup;

import depot.plan.ShardId;
import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CountDownLatch;

/// Limits how much of a restore each node stages at once. Until a file is whole, a replica has it
/// twice: checkpoints and the log hold its pieces. With all its shards at once, a node would need
/// twice their room. Safe for threads.
final class StagingTurns {
  /// A node stages 1/N of its bytes at once, or else a single shard.
  private static final int BYTES_PER_STAGED_BYTE = 8;

  /// So that small shards do not wait.
  private static final long MIN_STAGED_BYTES = 16 << 20;

  /// @param nodes those of its replicas
  record Image(ShardId shard, long bytes, List<String> nodes) {}

  interface Transfer {
    void run() throws IOException, InterruptedException;
  }

  private record Turn(Image image, CountDownLatch begun) {}

  private static final class Node {
    final Set<Turn> waiting = new LinkedHashSet<>();
    long allBytes;
    long stagedBytes;

    boolean admits(long bytes) {
      return stagedBytes == 0
          || stagedBytes + bytes <= Math.max(MIN_STAGED_BYTES, allBytes / BYTES_PER_STAGED_BYTE);
    }
  }

  private final Map<ShardId, Image> images = new HashMap<>();
  private final Map<String, Node> nodes = new HashMap<>();

  StagingTurns(List<Image> all) {
    for (Image image : all) {
      images.put(image.shard(), image);
      for (String node : image.nodes()) {
        nodes.computeIfAbsent(node, _ -> new Node()).allBytes += image.bytes();
      }
    }
  }

  /// Waits until all the shard's nodes admit it. It holds none of them meanwhile.
  void inTurn(ShardId shard, Transfer transfer) throws IOException, InterruptedException {
    var turn = new Turn(Objects.requireNonNull(images.get(shard)), new CountDownLatch(1));
    ask(turn);
    try {
      turn.begun().await();
      transfer.run();
    } finally {
      end(turn);
    }
  }

  private synchronized void ask(Turn turn) {
    nodesOf(turn).forEach(node -> node.waiting.add(turn));
    beginIfAdmitted(turn);
  }

  private void beginIfAdmitted(Turn turn) {
    if (nodesOf(turn).stream().allMatch(node -> node.admits(turn.image().bytes()))) {
      for (Node node : nodesOf(turn)) {
        node.waiting.remove(turn);
        node.stagedBytes += turn.image().bytes();
      }
      turn.begun().countDown();
    }
  }

  private synchronized void end(Turn turn) {
    for (Node node : nodesOf(turn)) {
      if (!node.waiting.remove(turn)) {
        node.stagedBytes -= turn.image().bytes();
      }
    }
    nodesOf(turn).forEach(node -> List.copyOf(node.waiting).forEach(this::beginIfAdmitted));
  }

  private List<Node> nodesOf(Turn turn) {
    return turn.image().nodes().stream().map(it -> Objects.requireNonNull(nodes.get(it))).toList();
  }
}
