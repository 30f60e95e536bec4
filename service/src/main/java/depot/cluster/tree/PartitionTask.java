package depot.cluster.tree;

import com.fasterxml.jackson.annotation.JsonFormat;
import depot.plan.Coverage;
import depot.plan.ShardId;
import java.util.List;

/// One partition's part in a tree operation, and the nodes that may do it, the best first. A
/// request may hold thousands, so it is sent as an array, without field names.
///
/// @param entry for a pin, only its partition matters
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
record PartitionTask(
    @JsonFormat(shape = JsonFormat.Shape.ARRAY) Coverage.Entry entry, List<String> nodes) {
  int partition() {
    return entry.partition();
  }

  ShardId shard() {
    return entry.shard();
  }

  PartitionTask withNodes(List<String> others) {
    return new PartitionTask(entry, others);
  }
}
