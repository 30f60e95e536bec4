package depot.workload;

/// Drops dealt to the partitions in turn, like cards. As the drops are independent, every hand is a
/// random one.
record RoundRobinDistribution(long total, int partitions) {
  long drops(int partition) {
    return total / partitions + (partition < total % partitions ? 1 : 0);
  }

  /// The position in the whole deck of a partition's drop number `index`.
  long position(int partition, long index) {
    return index * partitions + partition;
  }
}
