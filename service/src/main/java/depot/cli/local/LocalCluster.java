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
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(5);
  private static final int MAX_PORT_ATTEMPTS = 3;

  /// A node exited while the cluster was starting.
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
      ClusterFile clusterFile =
          (attempt == 1 ? shape : shape.onAnyPorts()).clusterFile(home, random);
      requireUnused(clusterFile);
      try {
        return start(home, clusterFile, progress);
      } catch (EarlyExit exit) {
        // Another program may take a port between the search and the node's start.
        if (attempt == MAX_PORT_ATTEMPTS
            || !String.valueOf(exit.getMessage()).matches("(?s).*(already in use|bind).*")) {
          throw exit;
        }
        erase(home, clusterFile);
      }
    }
  }

  /// Stops every node, however it was started, and keeps the data. Returns how many were running.
  public static int down(Path directory) throws IOException, InterruptedException {
    Map<String, ProcessHandle> running = NodeProcesses.running(ClusterFile.read(directory));
    NodeProcesses.stop(running.values());
    return running.size();
  }

  private static ClusterFile start(Path home, ClusterFile saved, Consumer<String> progress)
      throws IOException, InterruptedException {
    ClusterFile clusterFile = AotCache.withCurrent(saved);
    Map<String, ProcessHandle> running = NodeProcesses.running(clusterFile);
    var started = new HashMap<ClusterFile.Entry, ProcessHandle>();
    var entries = new ArrayList<ClusterFile.Entry>();
    clusterFile.write(home);
    try {
      for (ClusterFile.Entry node : clusterFile.nodes()) {
        ProcessHandle process = running.get(node.id());
        if (process == null) {
          process = NodeProcesses.start(node).toHandle();
          started.put(node, process);
        }
        entries.add(node.withPid(process.pid()));
      }
      clusterFile.withNodes(entries).write(home);
      progress.accept("Started %s of %s nodes".formatted(started.size(), entries.size()));
      awaitService(clusterFile, started, progress);
      return clusterFile.withNodes(entries);
    } catch (IOException | InterruptedException | IllegalArgumentException failure) {
      NodeProcesses.kill(started.values());
      throw failure;
    }
  }

  private static void awaitService(
      ClusterFile clusterFile,
      Map<ClusterFile.Entry, ProcessHandle> started,
      Consumer<String> progress)
      throws IOException, InterruptedException {
    long start = System.nanoTime();
    long notes = 0;
    try (ClusterConnection connection = clusterFile.connect(Duration.ZERO)) {
      for (Optional<String> obstacle = obstacle(connection, clusterFile);
          obstacle.isPresent();
          obstacle = obstacle(connection, clusterFile)) {
        for (var node : started.entrySet()) {
          if (!node.getValue().isAlive()) {
            throw new EarlyExit(
                "%s stopped: %s".formatted(node.getKey().id(), logTail(node.getKey())));
          }
        }
        Duration waited = Duration.ofNanos(System.nanoTime() - start);
        if (waited.compareTo(TIMEOUT) > 0) {
          throw new IOException(
              "the cluster did not come up in %s s: %s"
                  .formatted(TIMEOUT.toSeconds(), obstacle.get()));
        }
        if (waited.dividedBy(PROGRESS_INTERVAL) > notes) {
          notes++;
          progress.accept("Waiting: " + obstacle.get());
        }
        Thread.sleep(100 + 20L * clusterFile.nodes().size());
      }
    }
  }

  /// What keeps the cluster from serving, if anything does.
  private static Optional<String> obstacle(ClusterConnection connection, ClusterFile clusterFile) {
    ClusterStatus status;
    try {
      status = ClusterStatus.fetch(connection);
    } catch (IOException silent) {
      return Optional.of(String.valueOf(silent.getMessage()));
    }
    int joined = status.nodes().size() + status.removed().size();
    long ready = status.nodes().stream().filter(node -> node.state().equals("ready")).count();
    long led = status.partitions().stream().filter(group -> group.leader().isPresent()).count();
    return status.state().equals("healthy") && joined >= clusterFile.nodes().size()
        ? Optional.empty()
        : Optional.of(
            "%s of %s nodes are ready, and %s of %s partitions have a leader%s"
                .formatted(
                    ready,
                    clusterFile.nodes().size(),
                    led,
                    clusterFile.partitions(),
                    status.problems().stream().findFirst().map(it -> "; " + it).orElse("")));
  }

  private static String logTail(ClusterFile.Entry node) throws IOException {
    List<String> lines = Files.readAllLines(Path.of(node.log()), StandardCharsets.ISO_8859_1);
    return "%s ends with%n%s"
        .formatted(
            node.log(),
            String.join("\n", lines.subList(Math.max(0, lines.size() - 5), lines.size())));
  }

  /// So that [#erase] can only ever delete what this very call created.
  private static void requireUnused(ClusterFile clusterFile) {
    for (ClusterFile.Entry node : clusterFile.nodes()) {
      if (Files.exists(Path.of(node.dir()))) {
        throw new IllegalArgumentException(
            "%s exists, but there is no cluster.json beside it".formatted(node.dir()));
      }
    }
  }

  private static void erase(Path home, ClusterFile clusterFile) throws IOException {
    for (ClusterFile.Entry node : clusterFile.nodes()) {
      DurableFiles.deleteTree(Path.of(node.dir()));
    }
    Files.delete(ClusterFile.file(home));
  }
}
