package depot.cluster.membership;

import com.fasterxml.jackson.annotation.JsonInclude;
import depot.cluster.rpc.GroupId;
import depot.raft.ReplicaStatus;
import java.util.List;
import java.util.Optional;

/// A node's report on its own state.
///
/// @param machine where it actually runs, which may differ from the map
/// @param allowedArea see [PartitionLifecycle#allowedAreaDigest]. Earlier versions do not send it
/// @param problem why it is not ready
/// @param version of depot. Versions of format level 1 do not send it
/// @param stuckNewcomers from a leader, if there are [any][StuckNewcomers]
/// @param starting present until it has started the replicas on its disk: `replicas` may lack some
public record NodeReport(
    String machine,
    @JsonInclude(JsonInclude.Include.NON_ABSENT) Optional<String> allowedArea,
    Optional<String> problem,
    long diskFreeBytes,
    long diskTotalBytes,
    List<Held> replicas,
    @JsonInclude(JsonInclude.Include.NON_ABSENT) Optional<String> version,
    @JsonInclude(JsonInclude.Include.NON_ABSENT) Optional<List<String>> stuckNewcomers,
    @JsonInclude(JsonInclude.Include.NON_ABSENT) Optional<Boolean> starting) {
  /// One of its replicas. The catalog's has no contents.
  public record Held(
      GroupId group, ReplicaStatus status, Optional<PartitionLifecycle.Contents> contents) {}

  Optional<Held> replica(GroupId group) {
    return replicas.stream().filter(held -> held.group().equals(group)).findFirst();
  }
}
