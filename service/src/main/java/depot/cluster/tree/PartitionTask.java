package depot.cluster.tree;

import depot.plan.Coverage;
import java.util.List;

/// One partition's part in an errand, and the nodes that may do it, the best first.
///
/// @param entry for a pin, only its partition matters
record PartitionTask(Coverage.Entry entry, List<String> nodes) {
  int partition() {
    return entry.partition();
  }

  PartitionTask on(List<String> others) {
    return new PartitionTask(entry, others);
  }
}
