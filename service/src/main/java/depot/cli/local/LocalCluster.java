package depot.cli.local;

import depot.client.Connection;
import depot.cluster.membership.ClusterStatus;
import depot.store.Disk;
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
  private static final Duration PATIENCE = Duration.ofMinutes(5);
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
  public static Roster up(Path directory, Shape shape, Consumer<String> progress)
      throws IOException, InterruptedException {
    Path home = Files.createDirectories(directory).toRealPath();
    var random = new Random();
    if (Files.exists(Roster.file(home))) {
      Roster grown = shape.grow(Roster.read(home), home, random);
      boolean stopped = Processes.running(grown).isEmpty();
      return start(home, stopped ? Shape.onFreePorts(grown, random) : grown, progress);
    }
    for (int attempt = 1; ; attempt++) {
      Roster roster = (attempt == 1 ? shape : shape.onAnyPorts()).roster(home, random);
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
    Map<String, ProcessHandle> running = Processes.running(Roster.read(directory));
    Processes.stop(running.values());
    return running.size();
  }

  private static Roster start(Path home, Roster roster, Consumer<String> progress)
      throws IOException, InterruptedException {
    Map<String, ProcessHandle> running = Processes.running(roster);
    var started = new HashMap<Roster.Entry, ProcessHandle>();
    var entries = new ArrayList<Roster.Entry>();
    roster.write(home);
    try {
      for (Roster.Entry node : roster.nodes()) {
        ProcessHandle process = running.get(node.id());
        if (process == null) {
          process = Processes.start(node).toHandle();
          started.put(node, process);
        }
        entries.add(node.withPid(process.pid()));
      }
      roster.withNodes(entries).write(home);
      progress.accept("Started %s of %s nodes".formatted(started.size(), entries.size()));
      awaitService(roster, started, progress);
      return roster.withNodes(entries);
    } catch (IOException | InterruptedException | IllegalArgumentException failure) {
      Processes.kill(started.values());
      throw failure;
    }
  }

  private static void awaitService(
      Roster roster, Map<Roster.Entry, ProcessHandle> started, Consumer<String> progress)
      throws IOException, InterruptedException {
    long start = System.nanoTime();
    long notes = 0;
    try (Connection connection = roster.connect(Duration.ZERO)) {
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
        if (waited.compareTo(PATIENCE) > 0) {
          throw new IOException(
              "the cluster did not come up in %s s: %s"
                  .formatted(PATIENCE.toSeconds(), lack.get()));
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
  private static Optional<String> lack(Connection connection, Roster roster) {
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

  private static String lastWords(Roster.Entry node) throws IOException {
    List<String> lines = Files.readAllLines(Path.of(node.log()), StandardCharsets.ISO_8859_1);
    return "%s ends with%n%s"
        .formatted(
            node.log(),
            String.join("\n", lines.subList(Math.max(0, lines.size() - 5), lines.size())));
  }

  /// So that [#erase] can only ever delete what this very call created.
  private static void requireUnused(Roster roster) {
    for (Roster.Entry node : roster.nodes()) {
      if (Files.exists(Path.of(node.dir()))) {
        throw new IllegalArgumentException(
            "%s exists, but there is no cluster.json beside it".formatted(node.dir()));
      }
    }
  }

  private static void erase(Path home, Roster roster) throws IOException {
    for (Roster.Entry node : roster.nodes()) {
      Disk.deleteTree(Path.of(node.dir()));
    }
    Files.delete(Roster.file(home));
  }
}
