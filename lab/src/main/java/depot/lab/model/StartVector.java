package depot.lab.model;

import java.util.Arrays;
import java.util.Set;

/// The latest known start of each node: the crash vector of Michael, Ports, Sharma and Szekeres
/// (DISC 2017). Immutable.
final class StartVector {
  static final StartVector NONE = new StartVector(new int[NodeName.values().length]);

  /// A start is a number and a nonce, which orders two starts that took the same number.
  private static final int NONCES = 4096;

  private final int[] starts;

  private StartVector(int[] starts) {
    this.starts = starts;
  }

  int of(NodeName node) {
    return starts[node.ordinal()];
  }

  /// With the next start of this node. Ties go to the earlier run, which is the harmful order.
  StartVector next(NodeName node, int run) {
    int[] next = starts.clone();
    next[node.ordinal()] = (of(node) / NONCES + 2) * NONCES - 1 - run % NONCES;
    return new StartVector(next);
  }

  /// What this knows of one node alone.
  StartVector only(NodeName node) {
    int[] one = new int[starts.length];
    one[node.ordinal()] = of(node);
    return new StartVector(one);
  }

  /// These nodes' starts. No start of any other is later than this.
  StartVector limitedTo(Set<NodeName> nodes) {
    int[] limits = new int[starts.length];
    Arrays.setAll(
        limits, i -> nodes.contains(NodeName.values()[i]) ? starts[i] : Integer.MAX_VALUE);
    return new StartVector(limits);
  }

  StartVector merged(StartVector other) {
    if (Arrays.equals(starts, other.starts)) {
      return this;
    }
    int[] merged = new int[starts.length];
    Arrays.setAll(merged, i -> Math.max(starts[i], other.starts[i]));
    return new StartVector(merged);
  }
}
