package depot.cli.nodes;

import depot.cli.common.ClusterOptions;
import depot.cli.common.ExitCode;
import depot.client.ApiRequest;
import depot.client.ClusterConnection;
import depot.cluster.membership.ClusterStatus;
import depot.cluster.membership.NodeAdministration;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/// `depot admin`.
@Command(
    name = "admin",
    description =
        "Drains, removes or reactivates a node, or declares it lost. Adding one needs no command.",
    mixinStandardHelpOptions = true,
    sortOptions = false)
public final class AdminCommand implements Callable<Integer> {
  private static final Duration POLL = Duration.ofSeconds(1);

  @Spec private CommandSpec spec;

  @Parameters(
      index = "0",
      paramLabel = "ACTION",
      description = {
        "drain: moves its replicas and plans to other nodes, and waits.",
        "remove: drains it, then ends its membership.",
        "activate: undoes any of the others.",
        "lost: restarted replicas stop waiting for it. Risky."
      })
  private String action;

  @Parameters(index = "1", paramLabel = "NODE", description = "Its id, as 'depot status' shows it.")
  private String node;

  @Mixin private ClusterOptions cluster;

  // Gains the recovery of groups that wait for a node which will never return; there is no figure
  // for that. Off, because batches that only that node still had are given up. Turn it on after
  // reading the list of partitions at risk. See journal/decisions/declared-losses.md.
  @Option(
      names = "--accept-risk",
      description = "For 'lost'. Without this, it only lists the partitions at risk.")
  private boolean acceptRisk;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (ClusterConnection connection = cluster.connect(Duration.ofSeconds(30))) {
      switch (action) {
        case "drain" -> drain(connection);
        case "remove" -> {
          if (!ClusterStatus.fetch(connection).removed().contains(node)) {
            drain(connection);
          }
          post(connection, "remove");
        }
        case "activate" -> post(connection, "activate");
        case "lost" -> {
          if (!acceptRisk) {
            note(NodeAdministration.riskOfLosing(node, ClusterStatus.fetch(connection)));
            note("Nothing was done. To go on, add --accept-risk.");
            return ExitCode.FAILED;
          }
          post(connection, "lost?acceptRisk=true");
        }
        default ->
            throw new IllegalArgumentException(
                "unknown action '%s'; expected drain, remove, activate or lost".formatted(action));
      }
    }
    return ExitCode.DONE;
  }

  private void drain(ClusterConnection connection) throws IOException, InterruptedException {
    post(connection, "drain");
    String noted = "";
    for (var wait = obstacle(connection); wait.isPresent(); wait = obstacle(connection)) {
      if (!wait.get().equals(noted)) {
        noted = wait.get();
        note(noted + "; the drain goes on even if this command is stopped");
      }
      Thread.sleep(POLL);
    }
  }

  private Optional<String> obstacle(ClusterConnection connection) throws IOException {
    return NodeAdministration.obstacleToRemoving(node, ClusterStatus.fetch(connection));
  }

  private void post(ClusterConnection connection, String pathSuffix) throws IOException {
    String path =
        "/v1/admin/nodes/%s/%s"
            .formatted(URLEncoder.encode(node, StandardCharsets.UTF_8), pathSuffix);
    var reply = connection.send(ApiRequest.of("POST", path, "application/json", new byte[0]));
    String standing = ClusterConnection.json(reply, "standing").path("standing").asString();
    spec.commandLine().getOut().printf("%s is %s%n", node, standing).flush();
  }

  private void note(String text) {
    PrintWriter err = spec.commandLine().getErr();
    err.println(text);
    err.flush();
  }
}
