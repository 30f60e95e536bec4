package depot.cluster.tree;

import depot.plan.ShardId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.UnaryOperator;

/// Deals a heavy query to the replicas of all zones, so that its fullest machine reads as few drops
/// as it can. The rule is Graham's: the largest shard goes first, to the machine with the least
/// work. See journal/decisions/cold-plans-on-a-fleet.md.
final class ReplicaSpread {
  /// A machine reads about so many drops during a round trip between zones. A shard leaves its
  /// first node only to gain more than that.
  static final long DROPS_PER_TRIP = 10_000_000;

  private ReplicaSpread() {}

  /// The same tasks, each with its chosen node first.
  ///
  /// @param isSlow tells the replicas that are never chosen
  static List<PartitionTask> of(
      List<PartitionTask> tasks,
      UnaryOperator<String> machineOf,
      BiPredicate<ShardId, String> isSlow) {
    var dropsByMachine = new HashMap<String, Long>();
    var spread = new HashMap<ShardId, PartitionTask>();
    Comparator<PartitionTask> byDrops = Comparator.comparingLong(task -> task.entry().drops());
    for (PartitionTask task : tasks.stream().sorted(byDrops.reversed()).toList()) {
      var nodes = new ArrayList<>(task.nodes());
      Comparator<String> byWork =
          Comparator.comparingLong(node ->
              dropsByMachine.getOrDefault(machineOf.apply(node), 0L)
                  + (node.equals(task.nodes().getFirst()) ? 0 : DROPS_PER_TRIP));
      task.nodes().stream()
          .filter(node -> !isSlow.test(task.shard(), node))
          .min(byWork)
          .ifPresent(chosen -> {
            Collections.rotate(nodes.subList(0, nodes.indexOf(chosen) + 1), 1);
            dropsByMachine.merge(machineOf.apply(chosen), task.entry().drops(), Long::sum);
          });
      spread.put(task.shard(), task.withNodes(nodes));
    }
    return tasks.stream().map(PartitionTask::shard).map(spread::get).toList();
  }
}
