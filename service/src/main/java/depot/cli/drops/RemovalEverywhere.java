package depot.cli.drops;

import depot.cli.common.ParallelTasks;
import depot.cli.common.PlanSummaryText;
import depot.cli.common.Terminal;
import depot.client.ClusterConnection;
import depot.client.PartitionClient;
import depot.client.RemovalAcknowledgment;
import depot.client.RemovalClient;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;

/// One removal in every partition of a cluster.
///
/// @param name such as "erasure"
/// @param advice what to do if only some partitions have confirmed it
/// @param reach the number of partitions that it must reach
record RemovalEverywhere(
    String name, String advice, ToIntFunction<PartitionClient.Counts> reach, boolean dryRun) {
  private static final int PARTITIONS_AT_ONCE = 16;

  interface Removal {
    RemovalAcknowledgment in(RemovalClient client, int partition) throws IOException;
  }

  /// Says how many drops went, and from how many partitions.
  String run(ClusterConnection connection, Terminal terminal, Removal removal) throws IOException {
    int partitions = new PartitionClient(connection).shape().partitions();
    var client = new RemovalClient(connection, dryRun);
    var answers = new ConcurrentLinkedQueue<RemovalAcknowledgment>();
    try {
      // The catalog is asked afterwards, so the known partitions lose their drops even if it is
      // down.
      while (answers.size() < partitions) {
        int known = partitions;
        ParallelTasks.forEach(
            IntStream.range(answers.size(), known).boxed().toList(),
            PARTITIONS_AT_ONCE,
            partition -> {
              answers.add(removal.in(client, partition));
              terminal.progress("%s of %s partitions".formatted(answers.size(), known));
            });
        partitions = reach.applyAsInt(new PartitionClient(connection).confirmedCounts());
      }
    } catch (IOException failure) {
      if (!dryRun && !answers.isEmpty()) {
        terminal.note(
            answers.size() == partitions
                ? "%s partitions have confirmed the %s, but there may be more; %s"
                    .formatted(partitions, name, advice)
                : "only %s of %s partitions have confirmed the %s; %s"
                    .formatted(answers.size(), partitions, name, advice));
      }
      throw failure;
    }
    if (!dryRun) {
      new BackupJobClient(connection, terminal).storeRemovals(List.of());
    }
    return "%s in %s"
        .formatted(
            PlanSummaryText.count(
                answers.stream().mapToLong(RemovalAcknowledgment::removed).sum(), "drop"),
            PlanSummaryText.count(
                answers.stream().filter(it -> it.removed() > 0).count(), "partition"));
  }
}
