package depot.workload;

/// Assigns drops to the partitions in turn. The drops are independent, so each partition is a
/// random sample.
record RoundRobinSplit(long total, int partitions) {
  long drops(int partition) {
    return total / partitions + (partition < total % partitions ? 1 : 0);
  }

  /// The position among all drops of a partition's drop number `index`.
  long position(int partition, long index) {
    return index * partitions + partition;
  }
}
