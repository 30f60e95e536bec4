package depot.cluster.archive;

import depot.cluster.partition.Marks;

/// Versions that are known from outside the cluster, and that its catalog may have lost together
/// with the partitions.
public interface OutsideVersions {
  /// They cannot be read, and nothing else rules out that the cluster has gone back.
  final class UnreadException extends Exception {
    public UnreadException(String reason) {
      super(reason);
    }
  }

  /// Those that have yet to be compared with the partitions.
  Marks get() throws UnreadException;
}
