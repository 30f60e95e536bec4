package depot.cli.nodes;

import depot.cli.common.PartitionRanges;
import depot.client.ApiRequest;
import depot.client.ClusterConnection;
import depot.client.PartitionClient;
import depot.cluster.membership.ClusterStatus;
import depot.server.api.ShardRoutes;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/// `depot admin split`.
final class SplitOptions {
  private static final Duration POLL = Duration.ofSeconds(1);
  private static final int POLLS_PER_STATUS = 15;

  @Option(
      names = "--partition",
      paramLabel = "P",
      split = ",",
      description = "For split: the partitions, such as 3,10-19.")
  private List<String> ranges = List.of();

  @Option(
      names = "--leaves",
      paramLabel = "N",
      description =
          "For split: how many shards of each take batches, at least. It is rounded up to a power of 2.")
  private @Nullable Integer leaves;

  void check(String action, String subject) {
    if (!action.equals("split")) {
      if (!ranges.isEmpty() || leaves != null) {
        throw new IllegalArgumentException("--partition and --leaves go only with 'split'");
      }
    } else if (ranges.isEmpty() || leaves == null || !subject.isEmpty()) {
      throw new IllegalArgumentException(
          "write it as in 'depot admin split --partition 3,10-19 --leaves 8'");
    } else if (leaves < 1 || leaves > ShardRoutes.MAX_LEAVES) {
      throw new IllegalArgumentException(
          "--leaves must be from 1 to %s, not %s".formatted(ShardRoutes.MAX_LEAVES, leaves));
    }
  }

  /// Waits until the leaves take batches, and returns what to say then.
  String split(ClusterConnection connection, Consumer<String> note)
      throws IOException, InterruptedException {
    List<Integer> partitions =
        PartitionRanges.parse(
            "--partition", ranges, new PartitionClient(connection).confirmedCounts().open());
    int reached = 1;
    var noted = new HashSet<String>();
    List<Integer> waiting = partitions;
    for (int poll = 1; ; poll++) {
      var unready = new ArrayList<Integer>();
      for (int partition : waiting) {
        String path = "/v1/admin/partitions/%s/split?leaves=%s".formatted(partition, leaves);
        JsonNode progress =
            ClusterConnection.json(
                connection.send(ApiRequest.of("POST", path, "application/json", new byte[0])),
                "ready");
        reached = progress.path("leaves").asInt();
        if (!progress.path("ready").asBoolean()) {
          unready.add(partition);
        }
      }
      if (unready.isEmpty()) {
        return (partitions.size() == 1
                ? "Partition " + partitions.getFirst()
                : "Each of %s partitions".formatted(partitions.size()))
            + " takes batches in %s or more shards".formatted(reached);
      } else if (poll == 1) {
        note.accept("Splitting; that goes on even if this command is stopped");
      } else if (poll % POLLS_PER_STATUS == 0) {
        ClusterStatus.fetch(connection).problems().stream()
            .limit(1)
            .filter(noted::add)
            .forEach(note);
      }
      waiting = unready;
      Thread.sleep(POLL);
    }
  }
}
