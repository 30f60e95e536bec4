package depot.lab.benchmark;

import static depot.cli.local.FleetLayout.ZONES;

import depot.cli.local.ClusterFile;
import depot.cli.local.FleetLayout;
import depot.cli.local.NodeProcesses;
import depot.cluster.jobs.PlanJobServer;
import depot.geometry.Space;
import depot.lab.DepotProcess;
import depot.lab.faults.rig.FaultyCluster;
import depot.lab.faults.rig.FaultyMachine;
import depot.lab.faults.rig.FaultyNetwork;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/// The processes of a [FleetLayout], with distance between the zones, and each data machine held to
/// one core.
final class RegionsRig implements AutoCloseable {
  /// With fewer cores than this to spare, the data machines share the planners'.
  private static final int MIN_DATA_CORES = 6;

  /// For this process, which carries all that passes between zones.
  private static final int RELAY_CORES = 2;

  private final FleetLayout layout;
  private final List<Integer> roundTripMillis;
  private final List<String> javaOptions;
  private final boolean ownCores;
  private Optional<FaultyCluster> cluster = Optional.empty();

  /// @param roundTripMillis between zones 0 and 1, 0 and 2, and 1 and 2
  RegionsRig(
      FleetLayout layout,
      List<Integer> roundTripMillis,
      List<String> javaOptions,
      boolean ownCores) {
    this.ownCores = ownCores;
    this.layout = layout;
    this.roundTripMillis = roundTripMillis;
    this.javaOptions = javaOptions;
  }

  /// The nodes may use every core until [#confine].
  ClusterFile start(Path directory, Space space) throws IOException, InterruptedException {
    ClusterFile file = layout.write(directory, space);
    cluster =
        Optional.of(
            new FaultyCluster(
                directory, this::withJavaOptions, new FaultyNetwork(this::latency), 0));
    DepotProcess.run("up", "--dir", directory);
    return file;
  }

  /// Starts the nodes that were killed, wakes those that were frozen, and waits for health.
  void restore(Path directory) throws IOException, InterruptedException {
    cluster.orElseThrow().restore();
    DepotProcess.run("up", "--dir", directory);
  }

  /// Holds each process to its cores. The planners share theirs, unless all of them search.
  void confine(ClusterFile file) throws IOException, InterruptedException {
    List<Integer> cores = allowedCores();
    int planners = Math.min((ownCores ? ZONES : 1) * layout.plannerCores(), cores.size());
    List<Integer> dataCores =
        cores.size() - planners - RELAY_CORES >= MIN_DATA_CORES
            ? cores.subList(planners + RELAY_CORES, cores.size())
            : cores;
    Map<String, ProcessHandle> running = NodeProcesses.running(file);
    for (int i = 0; i < file.nodes().size(); i++) {
      ProcessHandle process = running.get(file.nodes().get(i).id());
      if (process != null) {
        confine(
            process,
            i < ZONES
                ? ownCores
                    ? cores.subList(i * planners / ZONES, (i + 1) * planners / ZONES)
                    : cores.subList(0, planners)
                : List.of(dataCores.get(layout.machineOf(i) % dataCores.size())));
      }
    }
  }

  List<FaultyMachine> nodes() {
    return cluster.orElseThrow().machines();
  }

  FaultyMachine node(String id) {
    return cluster.orElseThrow().machine(id);
  }

  /// The data nodes of one machine in a planner's zone.
  List<FaultyMachine> machineNear(FaultyMachine planner) {
    List<FaultyMachine> nodes = nodes();
    return IntStream.range(ZONES, nodes.size())
        .filter(i -> layout.machineOf(i) == nodes.indexOf(planner))
        .mapToObj(nodes::get)
        .toList();
  }

  @Override
  public void close() throws IOException {
    if (cluster.isPresent()) {
      cluster.get().close();
    }
  }

  private List<String> withJavaOptions(List<String> command) {
    var changed = new ArrayList<>(command);
    changed.addAll(command.indexOf("-jar"), javaOptions);
    changed.add(
        command.indexOf("-jar"), "-D%s=%s".formatted(PlanJobServer.OWN_CORES_PROPERTY, ownCores));
    return changed;
  }

  private Optional<Duration> latency(FaultyMachine from, FaultyMachine to) {
    return from.zone().equals(to.zone())
        ? Optional.empty()
        : Optional.of(
            Duration.ofMillis(roundTripMillis.get(zoneOf(from) + zoneOf(to) - 1)).dividedBy(2));
  }

  private static int zoneOf(FaultyMachine node) {
    return Integer.parseInt(node.zone().substring("zone-".length()));
  }

  /// `taskset` fails if a thread ends while it runs, so it gets a few tries.
  private static void confine(ProcessHandle process, List<Integer> cores)
      throws IOException, InterruptedException {
    String list = cores.stream().map(String::valueOf).collect(Collectors.joining(","));
    var taskset =
        new ProcessBuilder("taskset", "-acp", list, "" + process.pid())
            .redirectOutput(Redirect.DISCARD);
    for (int tries = 0; tries < 5; tries++) {
      if (taskset.start().waitFor() == 0) {
        return;
      }
    }
    throw new IOException("%s failed".formatted(taskset.command()));
  }

  private static List<Integer> allowedCores() throws IOException {
    String list =
        Files.readString(Path.of("/proc/self/status"))
            .replaceFirst("(?s).*Cpus_allowed_list:\\s*(\\S+).*", "$1");
    return Arrays.stream(list.split(",", -1))
        .map(range -> range.split("-", -1))
        .flatMap(ends ->
            IntStream.rangeClosed(
                    Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]))
                .boxed())
        .toList();
  }
}
