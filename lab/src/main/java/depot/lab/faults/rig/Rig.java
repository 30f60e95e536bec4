package depot.lab.faults.rig;

import depot.cli.local.Roster;
import depot.client.Connection;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/// A cluster of real processes whose disks, clocks and links can be made to fail.
public final class Rig implements AutoCloseable {
  private final List<Machine> machines = new ArrayList<>();
  private final Network network = new Network();
  private final Thread cleanUp = new Thread(() -> machines.forEach(Machine::kill));
  private final Connection operator;

  /// Takes over a stopped cluster, and starts it.
  ///
  /// @param commands changes each node's command
  public Rig(Path directory, UnaryOperator<List<String>> commands, long seed)
      throws IOException, InterruptedException {
    Path library = Hardware.compile(directory);
    for (Roster.Entry node : Roster.read(directory).nodes()) {
      var machine = new Machine(node, commands.apply(node.command()), library, network);
      network.connect(machine, machines, seed);
      machines.add(machine);
    }
    operator = new Connection(urls(), Optional.empty(), Duration.ofSeconds(5));
    Runtime.getRuntime().addShutdownHook(cleanUp);
    restore();
  }

  public List<Machine> machines() {
    return List.copyOf(machines);
  }

  public Machine machine(String id) {
    return machines.stream().filter(machine -> machine.id().equals(id)).findFirst().orElseThrow();
  }

  public List<URI> urls() {
    return machines.stream().map(Machine::url).toList();
  }

  public Network network() {
    return network;
  }

  /// For status and administration, which are no part of the history.
  public Connection operator() {
    return operator;
  }

  /// Ends every fault but the damage to disks.
  public void restore() throws IOException, InterruptedException {
    network.mend();
    for (Machine machine : machines) {
      machine.dials().reset();
      machine.resume();
      machine.start();
    }
  }

  @Override
  public void close() throws IOException {
    machines.forEach(Machine::kill);
    Runtime.getRuntime().removeShutdownHook(cleanUp);
    operator.close();
    network.close();
  }
}
