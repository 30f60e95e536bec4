package depot.cli.local;

import depot.client.ClusterConnection;
import depot.cluster.membership.ClusterStatus;
import depot.store.DurableFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.Consumer;

/// Starts and stops a cluster of processes on this machine.
public final class LocalCluster {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);
  private static final Duration BETWEEN_NOTES = Duration.ofSeconds(5);
  private static final int ATTEMPTS_AT_PORTS = 3;

  /// A node ended while the cluster was starting.
  private static final class EarlyExit extends IOException {
    EarlyExit(String message) {
      super(message);
    }
  }

  private LocalCluster() {}

  /// Founds a cluster, or starts whichever nodes of an existing one are not running. Returns once
  /// every node is ready and every group has a leader.
  public static ClusterFile up(Path directory, LocalClusterSpec shape, Consumer<String> progress)
      throws IOException, InterruptedException {
    Path home = Files.createDirectories(directory).toRealPath();
    var random = new Random();
    if (Files.exists(ClusterFile.file(home))) {
      ClusterFile grown = shape.grow(ClusterFile.read(home), home, random);
      boolean stopped = NodeProcesses.running(grown).isEmpty();
      return start(home, stopped ? LocalClusterSpec.onFreePorts(grown, random) : grown, progress);
    }
    for (int attempt = 1; ; attempt++) {
      ClusterFile roster = (attempt == 1 ? shape : shape.onAnyPorts()).roster(home, random);
      requireUnused(roster);
      try {
        return start(home, roster, progress);
      } catch (EarlyExit exit) {
        // Another program may take a port between the search and the node's start.
        if (attempt == ATTEMPTS_AT_PORTS
            || !String.valueOf(exit.getMessage()).matches("(?s).*(already in use|bind).*")) {
          throw exit;
        }
        erase(home, roster);
      }
    }
  }

  /// Stops every node, however it was started, and keeps the data. Returns how many were running.
  public static int down(Path directory) throws IOException, InterruptedException {
    Map<String, ProcessHandle> running = NodeProcesses.running(ClusterFile.read(directory));
    NodeProcesses.stop(running.values());
    return running.size();
  }

  private static ClusterFile start(Path home, ClusterFile roster, Consumer<String> progress)
      throws IOException, InterruptedException {
    Map<String, ProcessHandle> running = NodeProcesses.running(roster);
    var started = new HashMap<ClusterFile.Entry, ProcessHandle>();
    var entries = new ArrayList<ClusterFile.Entry>();
    roster.write(home);
    try {
      for (ClusterFile.Entry node : roster.nodes()) {
        ProcessHandle process = running.get(node.id());
        if (process == null) {
          process = NodeProcesses.start(node).toHandle();
          started.put(node, process);
        }
        entries.add(node.withPid(process.pid()));
      }
      roster.withNodes(entries).write(home);
      progress.accept("Started %s of %s nodes".formatted(started.size(), entries.size()));
      awaitService(roster, started, progress);
      return roster.withNodes(entries);
    } catch (IOException | InterruptedException | IllegalArgumentException failure) {
      NodeProcesses.kill(started.values());
      throw failure;
    }
  }

  private static void awaitService(
      ClusterFile roster, Map<ClusterFile.Entry, ProcessHandle> started, Consumer<String> progress)
      throws IOException, InterruptedException {
    long start = System.nanoTime();
    long notes = 0;
    try (ClusterConnection connection = roster.connect(Duration.ZERO)) {
      for (Optional<String> lack = lack(connection, roster);
          lack.isPresent();
          lack = lack(connection, roster)) {
        for (var node : started.entrySet()) {
          if (!node.getValue().isAlive()) {
            throw new EarlyExit(
                "%s stopped: %s".formatted(node.getKey().id(), lastWords(node.getKey())));
          }
        }
        Duration waited = Duration.ofNanos(System.nanoTime() - start);
        if (waited.compareTo(TIMEOUT) > 0) {
          throw new IOException(
              "the cluster did not come up in %s s: %s".formatted(TIMEOUT.toSeconds(), lack.get()));
        }
        if (waited.dividedBy(BETWEEN_NOTES) > notes) {
          notes++;
          progress.accept("Waiting: " + lack.get());
        }
        Thread.sleep(100 + 20L * roster.nodes().size());
      }
    }
  }

  /// What keeps the cluster from serving, if anything does.
  private static Optional<String> lack(ClusterConnection connection, ClusterFile roster) {
    ClusterStatus status;
    try {
      status = ClusterStatus.fetch(connection);
    } catch (IOException silent) {
      return Optional.of(String.valueOf(silent.getMessage()));
    }
    int joined = status.nodes().size() + status.removed().size();
    long ready = status.nodes().stream().filter(node -> node.state().equals("ready")).count();
    long led = status.partitions().stream().filter(group -> group.leader().isPresent()).count();
    return status.state().equals("healthy") && joined >= roster.nodes().size()
        ? Optional.empty()
        : Optional.of(
            "%s of %s nodes are ready, and %s of %s partitions have a leader%s"
                .formatted(
                    ready,
                    roster.nodes().size(),
                    led,
                    roster.partitions(),
                    status.problems().stream().findFirst().map(it -> "; " + it).orElse("")));
  }

  private static String lastWords(ClusterFile.Entry node) throws IOException {
    List<String> lines = Files.readAllLines(Path.of(node.log()), StandardCharsets.ISO_8859_1);
    return "%s ends with%n%s"
        .formatted(
            node.log(),
            String.join("\n", lines.subList(Math.max(0, lines.size() - 5), lines.size())));
  }

  /// So that [#erase] can only ever delete what this very call created.
  private static void requireUnused(ClusterFile roster) {
    for (ClusterFile.Entry node : roster.nodes()) {
      if (Files.exists(Path.of(node.dir()))) {
        throw new IllegalArgumentException(
            "%s exists, but there is no cluster.json beside it".formatted(node.dir()));
      }
    }
  }

  private static void erase(Path home, ClusterFile roster) throws IOException {
    for (ClusterFile.Entry node : roster.nodes()) {
      DurableFiles.deleteTree(Path.of(node.dir()));
    }
    Files.delete(ClusterFile.file(home));
  }
}
