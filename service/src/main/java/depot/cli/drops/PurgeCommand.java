package depot.cli.drops;

import static java.nio.charset.StandardCharsets.UTF_8;

import depot.cli.common.ClusterOptions;
import depot.cli.common.ExitCode;
import depot.cli.common.ParallelTasks;
import depot.cli.common.PlanSummaryText;
import depot.cli.common.Terminal;
import depot.client.ApiRequest;
import depot.client.ClusterConnection;
import depot.client.PartitionClient;
import depot.cluster.backup.BackupJob;
import depot.cluster.membership.ClusterStatus;
import depot.cluster.partition.PurgePoint;
import depot.cluster.purge.NodePurge;
import depot.cluster.rpc.Timeouts;
import depot.search.Deadline;
import java.io.IOException;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.databind.json.JsonMapper;

/// `depot purge`.
@Command(
    name = "purge",
    mixinStandardHelpOptions = true,
    description = {
      "Deletes the drops that were erased or retracted from every node's disk. It needs an administrator's token.",
      "Archived plans with a coordinate in an erased area or on a retracted row are withdrawn, and older plans can no longer be verified."
          + " A new backup replaces those in the cluster's store; the files of 'depot backup' are not changed. It is safe to repeat."
    })
public final class PurgeCommand implements Callable<Integer> {
  private static final int CALLS_AT_ONCE = 8;
  private static final Duration POLL = Duration.ofMillis(500);

  /// A partition's purge is six entries of its log.
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(60);

  @Spec private CommandSpec spec;
  @Mixin private ClusterOptions cluster;

  @Option(
      names = "--wait",
      paramLabel = "SECONDS",
      description = "How long the nodes may take (default: ${DEFAULT-VALUE}).")
  private int waitSeconds = 600;

  // Gains a purge that can finish beside another cluster's files; there is nothing to measure. Off,
  // because they may be that cluster's only copy. Turn it on once you know that nobody needs them.
  // journal/decisions/cluster-identity.md says how they come to be set aside.
  @Option(
      names = "--delete-foreign",
      description = "Also deletes, unread, the files of other clusters that nodes have set aside.")
  private boolean deleteForeign;

  // Gains a purge that can finish after a loss; there is nothing to measure. Off, because such a
  // backup may be the only copy of acknowledged batches. Turn it on once nobody needs those. See
  // journal/bugs/purge-deleted-the-only-copy.md.
  @Option(
      names = "--accept-risk",
      description = "Also deletes backups that have batches which the cluster lacks.")
  private boolean acceptRisk;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (Terminal terminal = Terminal.of(spec);
        ClusterConnection connection = cluster.connect()) {
      List<PurgePoint> points = begin(connection);
      Deadline deadline = Timeouts.after(Duration.ofSeconds(waitSeconds));
      var withdrawn = new TreeSet<Long>();
      SortedMap<String, NodePurge.Report> reports =
          round(connection, points, deadline, terminal, withdrawn);
      if (!withdrawn.isEmpty()) {
        terminal.result("Withdrew the plans " + withdrawn);
      }
      var left = new ArrayList<>(remaining(reports));
      reports.forEach((node, report) ->
          report
              .foreign()
              .forEach(path ->
                  left.add(
                      "%s: %s is of another cluster; see --delete-foreign".formatted(node, path))));
      left.forEach(what -> terminal.note("depot: not purged: " + what));
      if (left.isEmpty()) {
        new BackupJobClient(connection, terminal)
            .runIfThereIsAStore(
                BackupJob.Purge.of(acceptRisk),
                "Replacing the backups",
                "the nodes are purged, but the backup store is not")
            .ifPresent(backup ->
                terminal.result("Backup %s has replaced all the others".formatted(backup.id())));
        terminal.result(
            "Purged the removed drops of %s from %s"
                .formatted(
                    PlanSummaryText.count(points.size(), "partition"),
                    PlanSummaryText.count(reports.size(), "node")));
      }
      return left.isEmpty() ? ExitCode.DONE : ExitCode.FAILED;
    }
  }

  private static List<PurgePoint> begin(ClusterConnection connection) throws IOException {
    var points = new ConcurrentLinkedQueue<PurgePoint>();
    ParallelTasks.forEach(
        IntStream.range(0, new PartitionClient(connection).confirmedCounts().open())
            .boxed()
            .toList(),
        CALLS_AT_ONCE,
        partition ->
            points.add(post(connection, "partitions/" + partition, new byte[0], PurgePoint.class)));
    return List.copyOf(points);
  }

  /// Asks each node until it has nothing left, or the time is over.
  ///
  /// @param withdrawn gains the plans that any node reports
  private SortedMap<String, NodePurge.Report> round(
      ClusterConnection connection,
      List<PurgePoint> points,
      Deadline deadline,
      Terminal terminal,
      Set<Long> withdrawn)
      throws IOException, InterruptedException {
    byte[] request =
        JsonMapper.shared()
            .writeValueAsBytes(
                new NodePurge.Request(UUID.randomUUID().toString(), points, deleteForeign));
    return untilPurged(
        () -> {
          var reports = new ConcurrentSkipListMap<String, NodePurge.Report>();
          ParallelTasks.forEach(
              ClusterStatus.fetch(connection).nodes().stream().map(ClusterStatus.Node::id).toList(),
              CALLS_AT_ONCE,
              node ->
                  reports.put(
                      node,
                      post(
                          connection,
                          "nodes/" + URLEncoder.encode(node, UTF_8),
                          request,
                          NodePurge.Report.class)));
          reports.values().forEach(report -> withdrawn.addAll(report.withdrawn()));
          List<String> remaining = remaining(reports);
          if (!remaining.isEmpty() && !deadline.passed()) {
            terminal.progress("Waiting for " + remaining.getFirst());
            Thread.sleep(POLL);
          }
          return reports;
        },
        deadline);
  }

  /// Asks every node that is a member now.
  interface Sweep {
    SortedMap<String, NodePurge.Report> run() throws IOException, InterruptedException;
  }

  /// A node that joins, or is given a replica, may copy removed drops from one that is not yet
  /// done. So one sweep that finds nothing is not enough: the next must agree, over the same nodes.
  static SortedMap<String, NodePurge.Report> untilPurged(Sweep sweep, Deadline deadline)
      throws IOException, InterruptedException {
    Set<String> confirmed = Set.of();
    while (true) {
      SortedMap<String, NodePurge.Report> reports = sweep.run();
      boolean clean = remaining(reports).isEmpty();
      if (clean ? confirmed.containsAll(reports.keySet()) : deadline.passed()) {
        return reports;
      }
      confirmed = clean ? reports.keySet() : Set.of();
    }
  }

  private static List<String> remaining(SortedMap<String, NodePurge.Report> reports) {
    return reports.entrySet().stream()
        .flatMap(
            node -> node.getValue().remaining().stream().map(what -> node.getKey() + ": " + what))
        .toList();
  }

  private static <T> T post(
      ClusterConnection connection, String subject, byte[] body, Class<T> reply)
      throws IOException {
    ApiRequest request =
        ApiRequest.of("POST", "/v1/admin/%s/purge".formatted(subject), "application/json", body)
            .withTimeout(CALL_TIMEOUT)
            .conditional();
    return JsonMapper.shared().readValue(connection.send(request).body(), reply);
  }
}
