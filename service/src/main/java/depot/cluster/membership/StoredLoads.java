package depot.cluster.membership;

import depot.plan.OpenLoad;
import java.util.List;

/// The open loads on the disk of a replica that waits to start.
///
/// @param lastIndex of its log. Opening or closing a load makes no new version
public record StoredLoads(int partition, long version, long lastIndex, List<OpenLoad> openLoads) {
  public StoredLoads {
    openLoads = List.copyOf(openLoads);
  }

  /// Whether a replica has applied as much as this disk holds.
  boolean isCoveredBy(NodeReport.Held replica) {
    long applied = replica.contents().map(PartitionLifecycle.Contents::version).orElse(-1L);
    return applied > version
        || (applied == version && replica.status().appliedIndex() >= lastIndex);
  }
}
