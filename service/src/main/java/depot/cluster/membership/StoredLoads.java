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
}
