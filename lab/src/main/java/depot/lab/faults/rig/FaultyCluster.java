package depot.lab.faults.rig;

import depot.cli.local.ClusterFile;
import depot.cli.local.FreePorts;
import depot.client.ClusterConnection;
import depot.client.FoundingClient;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.function.UnaryOperator;

/// A cluster of real processes whose disks, clocks and links can be made to fail.
public final class FaultyCluster implements AutoCloseable {
  private final List<FaultyMachine> machines = new CopyOnWriteArrayList<>();
  private final FaultyNetwork network;
  private final Thread cleanUp = new Thread(() -> machines.forEach(FaultyMachine::kill));
  private final UnaryOperator<List<String>> commands;
  private final SplittableRandom random;
  private final Path library;
  private final ClusterConnection operator;
  private FutureTask<String> founding = new FutureTask<>(() -> "");

  /// Takes over a stopped cluster, and starts it.
  ///
  /// @param commands changes each node's command
  public FaultyCluster(Path directory, UnaryOperator<List<String>> commands, long seed)
      throws IOException, InterruptedException {
    this(directory, commands, new FaultyNetwork(), seed);
  }

  public FaultyCluster(
      Path directory, UnaryOperator<List<String>> commands, FaultyNetwork network, long seed)
      throws IOException, InterruptedException {
    this.network = network;
    this.commands = commands;
    random = new SplittableRandom(seed);
    library = HardwareShim.compile(directory);
    for (ClusterFile.Entry node : ClusterFile.read(directory).nodes()) {
      install(node);
    }
    operator = new ClusterConnection(urls(), Optional.empty(), Duration.ofSeconds(5));
    Runtime.getRuntime().addShutdownHook(cleanUp);
    restore();
  }

  public List<FaultyMachine> machines() {
    return List.copyOf(machines);
  }

  public FaultyMachine machine(String id) {
    return machines.stream().filter(machine -> machine.id().equals(id)).findFirst().orElseThrow();
  }

  public List<URI> urls() {
    return machines.stream().map(FaultyMachine::url).toList();
  }

  public FaultyNetwork network() {
    return network;
  }

  /// For status and administration, which are no part of the history. Runs `depot init`, for a
  /// cluster that was started on empty disks. It outlasts their faults.
  public void foundInBackground() {
    founding =
        new FutureTask<>(() -> new FoundingClient(operator).found(Duration.ofDays(1), _ -> {}));
    Thread.startVirtualThread(founding);
  }

  public ClusterConnection operator() {
    return operator;
  }

  /// A new machine, not yet started, with another's roles and a name, disk and ports of its own.
  public FaultyMachine addLike(FaultyMachine model) throws IOException {
    ClusterFile.Entry old = model.node();
    String id = old.id() + "b";
    int port = FreePorts.freeRun(0, 2, Set.of(), random);
    String dir = old.dir() + "b";
    var command = new ArrayList<>(old.command());
    Map.of("--id", id, "--machine", id, "--dir", dir, "--port", port, "--raft-port", port + 1)
        .forEach((option, value) -> command.set(command.indexOf(option) + 1, value.toString()));
    String url = "http://127.0.0.1:" + port;
    FaultyMachine added =
        install(new ClusterFile.Entry(id, url, port + 1, 0, dir, dir + ".log", command));
    added.install(model.version());
    return added;
  }

  /// The machine is gone for good, and never answers again.
  public void destroy(FaultyMachine machine) {
    machine.kill();
    machines.remove(machine);
  }

  /// Ends every fault but the damage to disks.
  public void restore() throws IOException, InterruptedException {
    network.heal();
    for (FaultyMachine machine : machines) {
      machine.controls().reset();
      machine.resume();
      machine.start();
    }
  }

  @Override
  public void close() throws IOException {
    machines.forEach(FaultyMachine::kill);
    Runtime.getRuntime().removeShutdownHook(cleanUp);
    founding.cancel(true);
    operator.close();
    network.close();
  }

  private FaultyMachine install(ClusterFile.Entry node) throws IOException {
    var machine = new FaultyMachine(node, commands.apply(node.command()), library, network);
    network.connect(machine, machines, random.nextLong());
    machines.add(machine);
    return machine;
  }
}
