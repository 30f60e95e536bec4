package depot.cli.local;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import depot.client.ClusterConnection;
import depot.client.ClusterException;
import depot.client.FoundingClient;
import depot.cluster.membership.Bootstrap;
import depot.cluster.membership.ClusterStatus;
import depot.server.NodeSettings;
import depot.store.DurableFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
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
  static final String LOCK_FILE = "up.lock";

  /// Marks a new directory until its cluster is founded, so that an interrupted `up` can finish.
  static final String UNFOUNDED_FILE = "unfounded";

  private static final Duration TIMEOUT = Duration.ofMinutes(5);

  /// How long a cluster that serves gets to become healthy. A full disk, say, does not pass.
  private static final Duration DEGRADED_TIMEOUT = Duration.ofSeconds(30);

  /// How long emptied seeds get to hear from another node that has kept their cluster.
  private static final Duration EMPTY_SEEDS_TIMEOUT = Duration.ofSeconds(30);

  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(5);
  private static final int MAX_PORT_ATTEMPTS = 3;

  /// A node exited while the cluster was starting.
  private static final class EarlyExit extends IOException {
    EarlyExit(String message) {
      super(message);
    }
  }

  /// @param serves every node is ready and every group has a leader all the same
  private record Obstacle(boolean serves, String reason) {}

  private LocalCluster() {}

  /// Founds a cluster, or starts whichever nodes of an existing one are not running. Returns once
  /// every node is ready and every group has a leader. Calls for one directory take turns.
  public static ClusterFile up(Path directory, LocalClusterSpec shape, Consumer<String> progress)
      throws IOException, InterruptedException {
    Path home = Files.createDirectories(directory).toRealPath();
    NodeSettings.requireUsableDirectory(home);
    try (var turn = FileChannel.open(home.resolve(LOCK_FILE), CREATE, WRITE)) {
      if (turn.tryLock() == null) {
        progress.accept("Waiting for another 'depot up' in " + home);
        var _ = turn.lock();
      }
      return Files.exists(ClusterFile.file(home))
          ? resume(home, shape, progress)
          : found(home, shape, progress);
    }
  }

  /// A failure leaves no node running.
  private static ClusterFile found(Path home, LocalClusterSpec shape, Consumer<String> progress)
      throws IOException, InterruptedException {
    var random = new Random();
    for (int attempt = 1; ; attempt++) {
      ClusterFile clusterFile =
          (attempt == 1 ? shape : shape.onAnyPorts()).clusterFile(home, random);
      requireUnused(clusterFile);
      markAsNew(home);
      var started = new HashMap<ClusterFile.Entry, ProcessHandle>();
      try {
        return start(home, clusterFile, Map.of(), started, progress);
      } catch (IOException | InterruptedException | IllegalArgumentException failure) {
        NodeProcesses.kill(started.values());
        if (attempt == MAX_PORT_ATTEMPTS || !hasLostAPort(failure)) {
          // No node got as far as its directory, as after a mistaken option, which must not be
          // kept.
          if (clusterFile.nodes().stream().noneMatch(node -> Files.exists(Path.of(node.dir())))) {
            Files.deleteIfExists(ClusterFile.file(home));
            Files.deleteIfExists(home.resolve(UNFOUNDED_FILE));
          }
          throw failure;
        }
        erase(home, clusterFile);
      }
    }
  }

  /// Lets the next [#up] found a cluster in the directory.
  public static void markAsNew(Path home) throws IOException {
    Files.write(home.resolve(UNFOUNDED_FILE), new byte[0]);
  }

  /// Another program may take a port between the search and the node's start.
  private static boolean hasLostAPort(Exception failure) {
    return failure instanceof EarlyExit
        && String.valueOf(failure.getMessage()).matches("(?s).*(already in use|bind).*");
  }

  /// A failure stops no node, since the others may serve. But a cluster that was wholly stopped
  /// starts again if it loses a port.
  private static ClusterFile resume(Path home, LocalClusterSpec shape, Consumer<String> progress)
      throws IOException, InterruptedException {
    var random = new Random();
    ClusterFile saved = ClusterFile.read(home);
    for (ClusterFile.Entry node : saved.nodes()) {
      requireAtHome(node, home);
    }
    ClusterFile grown = shape.grow(saved, home, random);
    Map<String, ProcessHandle> running = NodeProcesses.running(grown);
    var nodes = new ArrayList<ClusterFile.Entry>();
    for (ClusterFile.Entry node : grown.nodes()) {
      if (running.containsKey(node.id())) {
        nodes.add(node);
      } else {
        NodeProcesses.requireStopped(node);
        nodes.add(shape.onThisRelease(node));
      }
    }
    ClusterFile current = grown.withNodes(nodes);
    for (int attempt = 1; ; attempt++) {
      if (running.isEmpty()) {
        current = LocalClusterSpec.onFreePorts(current, random);
      }
      var started = new HashMap<ClusterFile.Entry, ProcessHandle>();
      try {
        return start(home, current, running, started, progress);
      } catch (IOException failure) {
        if (!running.isEmpty() || attempt == MAX_PORT_ATTEMPTS || !hasLostAPort(failure)) {
          progress.accept("The nodes that run are left running. 'depot down' stops them.");
          throw failure;
        }
        NodeProcesses.kill(started.values());
      }
    }
  }

  /// Stops every node, however it was started, and keeps the data. Returns how many were running.
  public static int down(Path directory) throws IOException, InterruptedException {
    ClusterFile clusterFile = ClusterFile.read(directory);
    for (ClusterFile.Entry node : clusterFile.nodes()) {
      // If the directory was moved, its nodes may still run under their old paths.
      if (Files.exists(ClusterFile.file(homeOf(node)))) {
        requireAtHome(node, directory);
      }
    }
    Map<String, ProcessHandle> running = NodeProcesses.running(clusterFile);
    NodeProcesses.stop(running.values());
    for (ClusterFile.Entry node : clusterFile.nodes()) {
      NodeProcesses.requireStopped(node);
    }
    return running.size();
  }

  /// A copy's `cluster.json` names the original's data. New paths would not make it a cluster of
  /// its own either: its nodes have the original's identity, and know its addresses.
  private static void requireAtHome(ClusterFile.Entry node, Path home) throws IOException {
    Path recorded = homeOf(node);
    if (!Files.exists(recorded) || !Files.isSameFile(recorded, home)) {
      throw new IllegalArgumentException(
          ("%s describes the cluster in %s, and nothing was changed. For a second cluster with the"
                  + " same drops, use 'depot backup' and 'depot restore'. If the directory was"
                  + " moved, move it back, or correct the paths in that file")
              .formatted(ClusterFile.file(home), recorded));
    }
  }

  private static Path homeOf(ClusterFile.Entry node) {
    return Path.of(node.dir()).resolveSibling("");
  }

  /// @param started gets each process as it is started
  private static ClusterFile start(
      Path home,
      ClusterFile saved,
      Map<String, ProcessHandle> running,
      Map<ClusterFile.Entry, ProcessHandle> started,
      Consumer<String> progress)
      throws IOException, InterruptedException {
    ClusterFile clusterFile = AotCache.withCurrent(saved);
    var entries = new ArrayList<ClusterFile.Entry>();
    clusterFile.write(home);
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
    awaitService(home, clusterFile, started, progress);
    return clusterFile.withNodes(entries);
  }

  private static void awaitService(
      Path home,
      ClusterFile clusterFile,
      Map<ClusterFile.Entry, ProcessHandle> started,
      Consumer<String> progress)
      throws IOException, InterruptedException {
    long start = System.nanoTime();
    Duration notServingAt = Duration.ZERO;
    Duration notEmptyAt = Duration.ZERO;
    long notes = 0;
    try (ClusterConnection connection = clusterFile.connect(Duration.ZERO)) {
      var founding = new FoundingClient(connection);
      while (true) {
        Optional<Obstacle> obstacle =
            foundIfNew(home, clusterFile, founding).or(() -> obstacle(connection, clusterFile));
        if (obstacle.isEmpty()) {
          return;
        }
        for (var node : started.entrySet()) {
          if (!node.getValue().isAlive()) {
            throw new EarlyExit(
                "%s stopped: %s".formatted(node.getKey().id(), logTail(node.getKey())));
          }
        }
        String reason = obstacle.get().reason();
        Duration waited = Duration.ofNanos(System.nanoTime() - start);
        if (!reason.contains(Bootstrap.AWAITING_INIT)) {
          notEmptyAt = waited;
        } else if (waited.minus(notEmptyAt).compareTo(EMPTY_SEEDS_TIMEOUT) > 0) {
          throw new IOException(
              "%s, with --url %s"
                  .formatted(Bootstrap.AWAITING_INIT, clusterFile.nodes().getFirst().url()));
        }
        if (!obstacle.get().serves()) {
          notServingAt = waited;
        } else if (waited.minus(notServingAt).compareTo(DEGRADED_TIMEOUT) > 0) {
          progress.accept("Warning: the cluster serves, but is degraded: " + reason);
          return;
        }
        if (notServingAt.compareTo(TIMEOUT) > 0) {
          throw new IOException(
              "the cluster did not come up in %s s: %s".formatted(TIMEOUT.toSeconds(), reason));
        }
        if (waited.dividedBy(PROGRESS_INTERVAL) > notes) {
          notes++;
          progress.accept("Waiting: " + reason);
        }
        Thread.sleep(100 + 20L * clusterFile.nodes().size());
      }
    }
  }

  /// Takes a step towards founding the cluster of a new directory. Empty once there is one.
  private static Optional<Obstacle> foundIfNew(
      Path home, ClusterFile clusterFile, FoundingClient founding) throws IOException {
    Path mark = home.resolve(UNFOUNDED_FILE);
    if (!Files.exists(mark)) {
      return Optional.empty();
    }
    // Until then a port may be another cluster's, whose seeds must not get this order.
    Optional<ClusterFile.Entry> starting =
        clusterFile.nodes().stream().filter(node -> !NodeProcesses.hasListened(node)).findFirst();
    if (starting.isPresent()) {
      return Optional.of(new Obstacle(false, starting.get().id() + " does not listen yet"));
    }
    Optional<String> identity;
    try {
      identity = founding.step();
    } catch (IOException failure) {
      if (!(failure instanceof ClusterException refusal && refusal.problem().has("identity"))) {
        return Optional.of(new Obstacle(false, String.valueOf(failure.getMessage())));
      }
      identity = Optional.of(refusal.problem().get("identity").asString());
    }
    if (identity.isEmpty()) {
      return Optional.of(new Obstacle(false, founding.waitingFor()));
    }
    Optional<Obstacle> stranger = stranger(identity.get(), clusterFile);
    if (stranger.isEmpty()) {
      Files.delete(mark);
    }
    return stranger;
  }

  /// Another cluster may have taken a port after it was found free. The node that lost it will
  /// exit.
  private static Optional<Obstacle> stranger(String identity, ClusterFile clusterFile) {
    return clusterFile.nodes().stream()
            .anyMatch(node -> NodeSettings.holdsCluster(Path.of(node.dir()), identity))
        ? Optional.empty()
        : Optional.of(
            new Obstacle(
                false, "another cluster, %s, answers at a node's port".formatted(identity)));
  }

  /// What keeps the cluster from being healthy, if anything does.
  private static Optional<Obstacle> obstacle(
      ClusterConnection connection, ClusterFile clusterFile) {
    ClusterStatus status;
    try {
      status = ClusterStatus.fetch(connection);
    } catch (IOException silent) {
      return Optional.of(new Obstacle(false, String.valueOf(silent.getMessage())));
    }
    Optional<Obstacle> stranger = stranger(status.identity(), clusterFile);
    if (stranger.isPresent()) {
      return stranger;
    }
    boolean joined = status.nodes().size() + status.removed().size() >= clusterFile.nodes().size();
    long ready = status.nodes().stream().filter(node -> node.state().equals("ready")).count();
    long led = status.partitions().stream().filter(group -> group.leader().isPresent()).count();
    if (joined && status.state().equals("healthy")) {
      return Optional.empty();
    }
    return Optional.of(
        new Obstacle(
            joined && status.state().equals("degraded") && ready == status.nodes().size(),
            "%s of %s nodes are ready, and %s of %s partitions have a leader%s"
                .formatted(
                    ready,
                    clusterFile.nodes().size(),
                    led,
                    clusterFile.partitions(),
                    status.problems().stream().findFirst().map(it -> "; " + it).orElse(""))));
  }

  /// The last lines of a node's log, for a message.
  public static String logTail(ClusterFile.Entry node) throws IOException {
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
