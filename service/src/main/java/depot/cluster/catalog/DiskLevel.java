package depot.cluster.catalog;

import com.fasterxml.jackson.annotation.JsonProperty;

/// How much room a node has reported on its disk.
public enum DiskLevel {
  @JsonProperty("ample")
  AMPLE,
  /// It keeps its replicas, and is given no more.
  @JsonProperty("low")
  LOW,
  /// It hands over the partitions that it leads, and its replicas move away one at a time.
  @JsonProperty("full")
  FULL;

  private static final long MAX_RESERVE_BYTES = 1L << 30;

  /// What a node keeps free on a disk of this size, for its logs and plans.
  public static long reserveOf(long totalBytes) {
    return Math.min(MAX_RESERVE_BYTES, totalBytes / 10);
  }
}
