package depot.cluster.tree;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingLong;
import static org.assertj.core.api.Assertions.assertThat;

import depot.plan.Coverage;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/// Every shard is on the machines a, b and c, which each run two nodes.
class ReplicaSpreadTest {
  private static final long LARGE = 3 * ReplicaSpread.DROPS_PER_TRIP;

  @Test
  void largeShardsAreSharedEquallyAmongMachines() {
    assertThat(dropsByMachine(spread(tasks(12, LARGE), "none")))
        .isEqualTo(Map.of("a", 4 * LARGE, "b", 4 * LARGE, "c", 4 * LARGE));
  }

  @Test
  void smallShardsStayWithTheirFirstNodes() {
    List<PartitionTask> tasks = tasks(10, ReplicaSpread.DROPS_PER_TRIP / 10);

    assertThat(spread(tasks, "none")).isEqualTo(tasks);
  }

  @Test
  void aSlowNodeIsNeverChosenButStaysAChoiceForHedges() {
    List<PartitionTask> spread = spread(tasks(12, LARGE), "b");

    assertThat(dropsByMachine(spread)).isEqualTo(Map.of("a", 6 * LARGE, "c", 6 * LARGE));
    assertThat(spread).allMatch(task -> task.nodes().stream().distinct().count() == 3);
  }

  private static List<PartitionTask> tasks(int count, long drops) {
    return IntStream.range(0, count)
        .mapToObj(shard ->
            new PartitionTask(
                new Coverage.Entry(shard, 1, drops),
                List.of("a" + shard % 2, "b" + shard % 2, "c" + shard % 2)))
        .toList();
  }

  private static List<PartitionTask> spread(List<PartitionTask> tasks, String slowMachine) {
    return ReplicaSpread.of(
        tasks, ReplicaSpreadTest::machineOf, (_, node) -> machineOf(node).equals(slowMachine));
  }

  private static Map<String, Long> dropsByMachine(List<PartitionTask> tasks) {
    return tasks.stream()
        .collect(
            groupingBy(
                task -> machineOf(task.nodes().getFirst()),
                summingLong(task -> task.entry().drops())));
  }

  private static String machineOf(String node) {
    return node.substring(0, 1);
  }
}
