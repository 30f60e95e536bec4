package depot.cli.nodes;

import depot.cli.common.ClusterOptions;
import depot.cli.common.ExitCode;
import depot.cli.common.PartitionRanges;
import depot.client.ApiRequest;
import depot.client.ClusterConnection;
import depot.client.PartitionClient;
import depot.cluster.membership.ClusterStatus;
import depot.cluster.membership.MissingPartitions;
import depot.cluster.membership.NodeAdministration;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tools.jackson.databind.json.JsonMapper;

/// `depot admin`.
@Command(
    name = "admin",
    description =
        "Drains, removes or reactivates a node, or declares it lost; adding one needs no command. Also adds or splits partitions, and lets plans go on after a loss or an unfinished restore.",
    mixinStandardHelpOptions = true,
    sortOptions = false)
public final class AdminCommand implements Callable<Integer> {
  private static final Duration POLL = Duration.ofSeconds(1);
  private static final int POLLS_PER_STATUS = 5;

  /// For so long, a status may come from a node that has yet to hear of a drain.
  private static final int POLLS_TO_SPREAD_A_MAP = 5;

  @Spec private CommandSpec spec;

  @Parameters(
      index = "0",
      paramLabel = "ACTION",
      description = {
        "drain: moves its replicas and plans to other nodes, and waits.",
        "remove: drains it, then ends its membership.",
        "activate: undoes any of the others.",
        "lost: restarted replicas stop waiting for it. Risky.",
        "add-partitions: adds N, numbered after the last, and waits. It cannot be undone.",
        "split: spreads partitions over more machines ahead of a backfill, and waits. It cannot be undone.",
        "accept-loss: takes the partitions that have lost saved changes as they stand. Risky.",
        "abandon-restore: counts what a restore has not brought back as lost. Risky."
      })
  private String action;

  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "NODE",
      description = {
        "Its id, as 'depot status' shows it.",
        "For lost, one or several, such as node-01,node-04.",
        "For add-partitions, how many to add instead.",
        "For accept-loss, optionally the only partitions to accept instead, such as 3,10-19."
      })
  private String subject = "";

  @Option(
      names = "--zone",
      paramLabel = "ZONE",
      description = "For lost: every node of this zone, in place of NODE.")
  private String zone = "";

  @Mixin private SplitOptions splitting;

  @Mixin private ClusterOptions cluster;

  // Gains the recovery of groups that wait for a node which will never return; there is no figure
  // for that. Off, because batches that only that node still had are given up. Turn it on after
  // reading the list of partitions at risk. See journal/decisions/declared-losses.md.
  @Option(
      names = "--accept-risk",
      description = "For the risky actions. Without this, they only list the partitions at risk.")
  private boolean acceptRisk;

  @Option(
      names = "--save-to",
      paramLabel = "DIR",
      description =
          "For abandon-restore: a new directory for the drops of any partition that release 0.3.0 left half restored.")
  private @Nullable Path saveTo;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (!zone.isEmpty() && !(action.equals("lost") && subject.isEmpty())) {
      throw new IllegalArgumentException(
          "--zone goes only with 'lost', in place of the nodes' ids");
    } else if (zone.isEmpty()
        && subject.isEmpty()
        && List.of("drain", "remove", "activate", "lost").contains(action)) {
      throw new IllegalArgumentException(
          "'%s' needs a node's id, as 'depot status' shows it".formatted(action));
    } else if (!subject.isEmpty() && action.equals("abandon-restore")) {
      throw new IllegalArgumentException(
          "a restore is abandoned as a whole, so leave out '%s'".formatted(subject));
    } else if (action.equals("add-partitions") && !subject.matches("[1-9]\\d{0,7}")) {
      throw new IllegalArgumentException(
          "'add-partitions' needs how many to add, such as 100, not '%s'".formatted(subject));
    }
    splitting.check(action, subject);
    try (ClusterConnection connection = cluster.connect(Duration.ofSeconds(30))) {
      switch (action) {
        case "drain" -> drain(connection);
        case "remove" -> {
          if (!ClusterStatus.fetch(connection).removed().contains(subject)) {
            drain(connection);
          }
          post(connection, "remove");
        }
        case "activate" -> post(connection, "activate");
        case "lost" -> {
          if (!zone.isEmpty()) {
            subject = nodesOfZone(ClusterStatus.fetch(connection));
          }
          if (!acceptRisk) {
            return onlyWarn(
                NodeAdministration.riskOfLosing(
                    List.of(subject.split(",", -1)), ClusterStatus.fetch(connection)));
          }
          post(connection, "lost?acceptRisk=true");
        }
        case "add-partitions" -> {
          return addPartitions(connection, Integer.parseInt(subject));
        }
        case "split" -> {
          return done(splitting.split(connection, this::note));
        }
        case "accept-loss" -> {
          return acceptLoss(connection);
        }
        case "abandon-restore" -> {
          return abandonRestore(connection);
        }
        default ->
            throw new IllegalArgumentException(
                "unknown action '%s'; expected drain, remove, activate, lost, add-partitions, split, accept-loss or abandon-restore"
                    .formatted(action));
      }
    }
    return ExitCode.DONE;
  }

  /// It counts from the open partitions, so a run after one that was interrupted adds no more while
  /// those are on their way.
  private int addPartitions(ClusterConnection connection, int added)
      throws IOException, InterruptedException {
    var client = new PartitionClient(connection);
    int first = client.confirmedCounts().open();
    int total = first + added;
    var request =
        ApiRequest.of(
            "POST", "/v1/admin/partitions?total=" + total, "application/json", new byte[0]);
    ClusterConnection.json(connection.send(request), "planned");
    note(
        "Adding partitions %s to %s; that goes on even if this command is stopped"
            .formatted(first, total - 1));
    var noted = new HashSet<String>();
    for (int poll = 1; client.shape().partitions() < total; poll++) {
      Thread.sleep(POLL);
      if (poll % POLLS_PER_STATUS == 0) {
        ClusterStatus.fetch(connection).problems().stream()
            .limit(1)
            .filter(noted::add)
            .forEach(this::note);
      }
    }
    return done("Added partitions %s to %s; the cluster has %s".formatted(first, total - 1, total));
  }

  private String nodesOfZone(ClusterStatus status) {
    List<String> ids =
        status.nodes().stream()
            .filter(it -> it.zone().equals(zone))
            .map(ClusterStatus.Node::id)
            .toList();
    if (ids.isEmpty()) {
      throw new IllegalArgumentException(
          "no member is in zone '%s': see 'depot status'".formatted(zone));
    }
    return String.join(",", ids);
  }

  private int acceptLoss(ClusterConnection connection) throws IOException {
    ClusterStatus status = ClusterStatus.fetch(connection);
    var lost = new ArrayList<>(status.missingFor(MissingPartitions.Cause.LOSS));
    if (!subject.isEmpty()) {
      lost.retainAll(
          PartitionRanges.parse(action, List.of(subject.split(",", -1)), status.partitionCount()));
    }
    if (lost.isEmpty()) {
      return nothingToDo("no loss to accept", status);
    } else if (!acceptRisk) {
      return onlyWarn(
          ("Partitions %s have lost saved changes. Plans and backups will take them as they stand,"
                  + " and count as complete. Drops of lost batches stay out, and drops of lost"
                  + " removals stay in, until you send those again.")
              .formatted(lost));
    }
    byte[] body = JsonMapper.shared().writeValueAsBytes(Map.of("partitions", lost));
    postForPartitions(connection, "losses/accept?acceptRisk=true", body);
    return done("Accepted the loss in partitions " + lost);
  }

  private int abandonRestore(ClusterConnection connection) throws IOException {
    ClusterStatus status = ClusterStatus.fetch(connection);
    List<Integer> unfinished = status.missingFor(MissingPartitions.Cause.RESTORE);
    if (unfinished.isEmpty()) {
      return nothingToDo("no unfinished restore", status);
    } else if (!acceptRisk) {
      return onlyWarn(
          ("A restore has not finished partitions %s. They will be left empty (or whole, if all was sent), take batches, and"
                  + " stay missing until you accept their loss. No restore can go on in this cluster."
                  + " If you have the backup, run 'depot restore --resume' instead.")
              .formatted(unfinished));
    }
    long saved = 0;
    if (saveTo != null) {
      saved = RestoredDrops.save(connection, saveTo);
      note("Saved %,d drops of those partitions to %s".formatted(saved, saveTo));
    }
    postForPartitions(
        connection, "restore/abandon?acceptRisk=true&savedDrops=" + saved, new byte[0]);
    return done(
        "Abandoned the restore of partitions %s. Send what they lack, and then run 'depot admin accept-loss'"
            .formatted(unfinished));
  }

  /// Only a healthy cluster has certainly compared every partition with its record.
  private int nothingToDo(String finding, ClusterStatus status) {
    return done(
        "The status shows %s%s"
            .formatted(
                finding,
                status.problems().isEmpty() ? "" : ", but " + status.problems().getFirst()));
  }

  private static void postForPartitions(ClusterConnection connection, String path, byte[] body)
      throws IOException {
    var request = ApiRequest.of("POST", "/v1/admin/" + path, "application/json", body);
    ClusterConnection.json(connection.send(request.conditional()), "partitions");
  }

  private int onlyWarn(String risk) {
    note(risk);
    note("Nothing was done. To go on, add --accept-risk.");
    return ExitCode.FAILED;
  }

  private int done(String result) {
    spec.commandLine().getOut().printf("%s%n", result).flush();
    return ExitCode.DONE;
  }

  private void drain(ClusterConnection connection) throws IOException, InterruptedException {
    post(connection, "drain");
    String noted = "";
    for (int pollsAsActive = 0; pollsAsActive < POLLS_TO_SPREAD_A_MAP; ) {
      ClusterStatus status = ClusterStatus.fetch(connection);
      Optional<String> wait = NodeAdministration.obstacleToRemoving(subject, status);
      if (isActive(status)) {
        // A node that cannot reach the catalog counts no plans, and may keep an old map for long.
        pollsAsActive += status.plans().isPresent() ? 1 : 0;
      } else if (wait.isEmpty()) {
        return;
      } else if (!wait.get().equals(noted)) {
        noted = wait.get();
        note(noted + "; the drain goes on even if this command is stopped");
      }
      Thread.sleep(POLL);
    }
    throw new IOException(
        "%s has been activated meanwhile, which ended its drain. To drain it, run this command again"
            .formatted(subject));
  }

  private boolean isActive(ClusterStatus status) {
    return status.nodes().stream()
        .anyMatch(it -> it.id().equals(subject) && it.standing().equals("active"));
  }

  private void post(ClusterConnection connection, String pathSuffix) throws IOException {
    String path =
        "/v1/admin/nodes/%s/%s"
            .formatted(URLEncoder.encode(subject, StandardCharsets.UTF_8), pathSuffix);
    var reply =
        connection.send(ApiRequest.of("POST", path, "application/json", new byte[0]).conditional());
    String standing = ClusterConnection.json(reply, "standing").path("standing").asString();
    spec.commandLine().getOut().printf("%s is %s%n", subject, standing).flush();
  }

  private void note(String text) {
    PrintWriter err = spec.commandLine().getErr();
    err.println(text);
    err.flush();
  }
}
