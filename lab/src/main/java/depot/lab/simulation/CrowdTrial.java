package depot.lab.simulation;

import depot.client.ClusterConnection;
import depot.client.FoundingClient;
import depot.cluster.membership.ClusterStatus;
import depot.geometry.Space;
import depot.lab.faults.history.Promise;
import depot.lab.faults.history.Violation;
import depot.server.DataPolicy;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/// Many real nodes around five seeds, where calls and handshakes cost processor time. The cluster
/// forms, loses a zone, and then loses power with five machines staying away.
///
/// The seeds are as slow as a crowd of 3,000 would make seeds of eight cores, whatever its size.
final class CrowdTrial {
  private static final int SEEDS = 5;
  private static final int PLANNERS = 1;
  private static final int KINDS_OF_WORK_SHOWN = 12;
  private static final int MACHINES_AWAY = 5;
  private static final double NODES_PER_SEED_CORE = 375;
  private static final Duration ZONE_LATENCY = Duration.ofMillis(25);
  private static final Duration BOOT_SPREAD = Duration.ofSeconds(10);
  private static final Duration FORMING_LIMIT = Duration.ofMinutes(4);
  private static final Duration RECOVERY_LIMIT = Duration.ofMinutes(2);
  private static final Duration STATUS_LIMIT = Duration.ofSeconds(3);
  private static final Duration POLL_PERIOD = Duration.ofSeconds(5);

  /// In half a minute: ten calls, or a third of a handshake.
  private static final Duration MAX_AT_REST = Duration.ofMillis(5);

  /// Two with each seed.
  private static final Duration MAX_IN_HANDSHAKES = Duration.ofMillis(150);

  /// The seeds' work in the last step, by its kind.
  private final Map<String, Long> nanos = new TreeMap<>();

  private final long seed;
  private final EventLoop loop;
  private final SimulatedCluster cluster;
  private final List<Violation> violations = new ArrayList<>();

  CrowdTrial(long seed, int nodes) {
    this.seed = seed;
    loop = new EventLoop(seed);
    var shape =
        new SimulatedCluster.Shape(
            nodes,
            SEEDS,
            PLANNERS,
            3,
            nodes / 3,
            Space.GEO,
            Duration.ofMinutes(10),
            DataPolicy.DEFAULT_SPLIT_AT_BYTES);
    cluster = new SimulatedCluster(shape, new SimulatedNetwork(loop, ZONE_LATENCY), this::report);
    for (int node = 0; node < nodes; node++) {
      double cores = node < SEEDS ? nodes / NODES_PER_SEED_CORE : 1;
      cluster.machines().get(node).processor = new SimulatedProcessor(loop, cores);
    }
  }

  void report(Violation violation) {
    violations.add(violation);
  }

  SimulationResult run() {
    Thread script = cluster.network().add("clients", 0).process().start(this::runScript);
    loop.runUntil(() -> !script.isAlive());
    cluster.machines().forEach(machine -> machine.kill(true));
    return new SimulationResult(
        seed, loop.trace(), loop.nowNanos() / 1e9, Map.of(), 0, 0, 0, violations);
  }

  private void runScript() {
    List<SimulatedMachine> all = cluster.machines();
    // A data node of the first zone.
    URI asked = cluster.urls().get(3 * SEEDS);
    boot(all);
    try (var operator = new ClusterConnection(List.of(asked), Optional.empty(), FORMING_LIMIT)) {
      new FoundingClient(operator).found(FORMING_LIMIT, _ -> {});
      if (!await("forming", FORMING_LIMIT, () -> stateOf(operator).equals("healthy"))) {
        return;
      }
      pause(Duration.ofSeconds(30));
      timeStatus("at rest", operator, "healthy", 0);
      // Greetings come at a fixed rate, whatever the size.
      requireLittle("at rest", it -> !it.startsWith("own ") && !it.endsWith("hello"), MAX_AT_REST);

      List<SimulatedMachine> zone = all.stream().filter(it -> it.zone() == 2).toList();
      zone.forEach(machine -> machine.kill(true));
      pause(Duration.ofSeconds(45));
      timeStatus("with a zone away", operator, "degraded", zone.size());

      all.forEach(machine -> machine.kill(true));
      // One seed, and data nodes of its zone.
      List<SimulatedMachine> away = zone.subList(0, MACHINES_AWAY);
      List<SimulatedMachine> back = all.stream().filter(it -> !away.contains(it)).toList();
      boot(back);
      if (await("recovering", RECOVERY_LIMIT, () -> back.stream().allMatch(this::hasStarted))) {
        requireLittle("recovering", it -> it.startsWith("handshake"), MAX_IN_HANDSHAKES);
        await("leading", POLL_PERIOD.multipliedBy(6), () -> leadsAllBut(away, operator));
      }
    } catch (IOException e) {
      report(Promise.RECOVERS.broken("the operator failed: %s", e));
    }
  }

  private void boot(List<SimulatedMachine> machines) {
    for (SimulatedMachine machine : machines) {
      loop.after(loop.random().nextLong(BOOT_SPREAD.toNanos()), () -> cluster.start(machine));
    }
  }

  private boolean hasStarted(SimulatedMachine machine) {
    SimulatedReplication replicas = machine.replication;
    return replicas != null
        && replicas.hosted().size() == replicas.stored().size()
        && replicas.unansweredStarts() == 0;
  }

  private static String stateOf(ClusterConnection operator) {
    try {
      return ClusterStatus.fetch(operator).state();
    } catch (IOException e) {
      return e.toString();
    }
  }

  /// With no witness, a simulated group cannot start while a member stays away.
  private static boolean leadsAllBut(List<SimulatedMachine> away, ClusterConnection operator) {
    try {
      ClusterStatus status = ClusterStatus.fetch(operator);
      List<ClusterStatus.Group> excused =
          away.stream().flatMap(machine -> status.groupsOf(machine.name()).stream()).toList();
      return status.catalog().leader().isPresent()
          && status.groups().allMatch(it -> it.leader().isPresent() || excused.contains(it));
    } catch (IOException _) {
      return false;
    }
  }

  private void timeStatus(String when, ClusterConnection operator, String state, int unreachable)
      throws IOException {
    long startNanos = loop.nowNanos();
    ClusterStatus status = ClusterStatus.fetch(operator);
    var took = Duration.ofNanos(loop.nowNanos() - startNanos);
    long silent = status.nodes().stream().filter(it -> it.state().equals("unreachable")).count();
    String seen =
        "the status %s took %s ms, and was %s with %s nodes unreachable"
            .formatted(when, took.toMillis(), status.state(), silent);
    System.out.println(seen);
    printSeedsWork();
    if (!status.state().equals(state)
        || silent != unreachable
        || took.compareTo(STATUS_LIMIT) > 0) {
      report(Promise.ON_TIME.broken("%s: %s", seen, status.problems()));
    }
  }

  private boolean await(String step, Duration limit, BooleanSupplier isDone) {
    long startNanos = loop.nowNanos();
    boolean done = false;
    while (!done && loop.nowNanos() - startNanos < limit.toNanos()) {
      pause(POLL_PERIOD);
      done = isDone.getAsBoolean();
    }
    System.out.printf("%s took %.0f s%n", step, (loop.nowNanos() - startNanos) / 1e9);
    printSeedsWork();
    if (!done) {
      report(Promise.RECOVERS.broken("%s has not ended after %s s", step, limit.toSeconds()));
    }
    return done;
  }

  /// Of the work that was last printed. Real seeds suffer more from it than these, whose Raft
  /// groups need no processor.
  private void requireLittle(String when, Predicate<String> kinds, Duration limitForEachNode) {
    long spent = nanos.keySet().stream().filter(kinds).mapToLong(nanos::get).sum();
    var forEachNode = Duration.ofNanos(spent / cluster.machines().size());
    if (forEachNode.compareTo(limitForEachNode) > 0) {
      report(
          Promise.RECOVERS.broken(
              "%s, each node cost the seeds %s ms", when, forEachNode.toMillis()));
    }
  }

  /// Since it was last printed, the most costly first.
  private void printSeedsWork() {
    nanos.clear();
    for (SimulatedMachine seed : cluster.machines().subList(0, SEEDS)) {
      Objects.requireNonNull(seed.processor)
          .takeSpent()
          .forEach((work, spent) -> nanos.merge(work, spent, Long::sum));
    }
    System.out.println(
        nanos.entrySet().stream()
            .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
            .limit(KINDS_OF_WORK_SHOWN)
            .map(it ->
                "%s %.1f".formatted(it.getKey(), it.getValue() / 1e6 / cluster.machines().size()))
            .collect(Collectors.joining(", ", "  the seeds' ms for each node: ", "")));
  }

  private void pause(Duration time) {
    loop.running().pause(time.toNanos());
  }
}
