package depot.lab.faults.sabotage;

import static depot.lab.faults.sabotage.ProgramVariant.RAFT;

import depot.cli.local.ClusterFile;
import depot.cli.local.FreePorts;
import depot.cli.local.LocalCluster;
import depot.client.ClusterConnection;
import depot.client.PartitionClient;
import depot.client.PlanClient;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.lab.DepotProcess;
import depot.lab.faults.rig.FaultyCluster;
import depot.lab.faults.rig.FaultyMachine;
import depot.plan.Question;
import depot.store.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import tools.jackson.databind.json.JsonMapper;

/// The shipped program with tiny files, so that a second of writes leaves every kind of file on a
/// disk. Only sizes differ, the time for which a log is kept after a checkpoint, and the warm-up:
/// scrubs, elections and retries take as long as they do in production.
public final class SmallFileBuild {
  public static final Space SPACE = Space.EUCLIDEAN_2;

  private static final List<BytecodeEdit> EDITS =
      List.of(
          new BytecodeEdit.Constant(
              RAFT + "replica.CheckpointPolicy", "logBytesWorthACheckpoint", 16L << 20, 64L << 10),
          new BytecodeEdit.Constant(
              RAFT + "replica.CheckpointPolicy", "logBytesWorthACheckpoint", 1L << 20, 64L << 10),
          new BytecodeEdit.Constant(
              RAFT + "replica.CheckpointPolicy", "logBytesWorthACheckpoint", 128L << 10, 64L << 10),
          // For TRIM_DELAY. It shortens QUIET_INTERVAL too, which the equal sizes above make moot.
          new BytecodeEdit.Constant("depot.runtime.Timing$Checkpoints", "<clinit>", 10L, 1L),
          new BytecodeEdit.Constant(
              RAFT + "ratis.RatisSettings", "configureForGroup", 4L << 20, 4L << 10),
          new BytecodeEdit.Constant(
              RAFT + "ratis.RatisSettings", "configureForGroup", 128L << 10, 4L << 10),
          // Merged runs then count as large, and are not hashed at a start.
          new BytecodeEdit.Constant(RAFT + "storage.Checkpoint", "verify", 4L << 20, 12L << 10),
          new BytecodeEdit.Constant("depot.store.StoreSettings", "<clinit>", 16_384, 128),
          // The warm-up takes seconds at every start, and its reads could reveal damage early.
          new BytecodeEdit.Call("depot.server.JitWarmUp", "<init>", "start", "startIdle"));

  private static final int PORTS_PER_CLUSTER = 6;
  private static final int MAX_RESERVED_PORTS = 3_000;

  private final SequencedSet<Integer> reservedPorts = new LinkedHashSet<>();
  private final ClusterFile template;
  private final Path jar;
  private final Path classArchive;

  /// Builds it in a directory.
  public SmallFileBuild(Path directory) throws IOException, InterruptedException {
    DurableFiles.deleteTree(directory);
    Path home = Files.createDirectories(directory).toRealPath();
    jar = home.resolve("edits.jar");
    classArchive = home.resolve("classes.jsa");
    Path classes = home.resolve("classes");
    ProgramVariant.writeClasses(EDITS, classes);
    ProgramVariant.writeJar(classes, jar);
    Path training = home.resolve("training");
    template = DepotProcess.up(training, 3, 1, SPACE);
    LocalCluster.down(training);
    archiveClasses(training);
  }

  /// Starts three nodes on empty disks, and does not wait for them.
  ///
  /// @param traced whether the first records its file operations
  public FaultyCluster startCluster(Path directory, int partitions, boolean traced)
      throws IOException, InterruptedException {
    Path home = Files.createDirectories(directory).toRealPath();
    int firstPort = reservePorts();
    String seeds =
        "127.0.0.1:%d,127.0.0.1:%d,127.0.0.1:%d".formatted(firstPort, firstPort + 2, firstPort + 4);
    var nodes = new ArrayList<ClusterFile.Entry>();
    for (ClusterFile.Entry model : template.nodes()) {
      int port = firstPort + 2 * nodes.size();
      String dir = Files.createDirectories(home.resolve(model.id())).toString();
      var command = new ArrayList<>(model.command());
      Map.of(
              "--dir",
              dir,
              "--port",
              port,
              "--raft-port",
              port + 1,
              "--seeds",
              seeds,
              "--partitions",
              partitions,
              "--cluster",
              "ports-" + firstPort)
          .forEach((option, value) -> command.set(command.indexOf(option) + 1, value.toString()));
      nodes.add(
          new ClusterFile.Entry(
              model.id(), "http://127.0.0.1:" + port, port + 1, 0, dir, dir + ".log", command));
    }
    if (traced) {
      Path trace = FaultyMachine.traceFile(nodes.getFirst());
      Files.createDirectories(trace.resolveSibling(""));
      Files.createFile(trace);
    }
    JsonMapper.shared()
        .writeValue(
            ClusterFile.file(home),
            new ClusterFile(template.space(), partitions, List.of(), nodes));
    return new FaultyCluster(
        home, shipped -> command(shipped, "-XX:SharedArchiveFile=" + classArchive), 0);
  }

  /// A stopped node's ports look free, so those of recent clusters are remembered.
  private synchronized int reservePorts() throws IOException {
    int first = FreePorts.freeRun(0, PORTS_PER_CLUSTER, reservedPorts, ThreadLocalRandom.current());
    IntStream.range(first, first + PORTS_PER_CLUSTER).forEach(reservedPorts::add);
    while (reservedPorts.size() > MAX_RESERVED_PORTS) {
      reservedPorts.removeFirst();
    }
    return first;
  }

  private List<String> command(List<String> shipped, String archiveOption) {
    var command = new ArrayList<>(new ProgramVariant(true, Optional.empty()).command(shipped, jar));
    command.removeIf(option -> option.matches("-XX:(\\+UseG1GC|ActiveProcessorCount=.*)"));
    command.addAll(
        1,
        List.of(archiveOption, "-Xlog:cds=off", "-XX:+UseSerialGC", "-XX:ActiveProcessorCount=2"));
    return command;
  }

  /// Starting nodes is most of the cost of these tests, so one node records the classes that it
  /// loads, for class-data sharing.
  private void archiveClasses(Path training) throws IOException, InterruptedException {
    String recorder = template.nodes().getLast().id();
    UnaryOperator<List<String>> commands =
        shipped ->
            command(
                shipped,
                shipped.contains(recorder)
                    ? "-XX:ArchiveClassesAtExit=" + classArchive
                    : "-Xshare:auto");
    try (var rig = new FaultyCluster(training, commands, 0);
        var cluster = ClusterConnection.to(rig.machine(recorder).url())) {
      new PartitionClient(cluster).save(0, "training", Points.of(SPACE, 0, 0, 1, 1));
      new PlanClient(cluster).plan(Question.of(1, 0));
      rig.machine(recorder).stop(Duration.ofMinutes(1));
    }
    DurableFiles.deleteTree(training);
  }
}
