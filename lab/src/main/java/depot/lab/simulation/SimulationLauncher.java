package depot.lab.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;

import depot.lab.faults.sabotage.SimulatedBug;
import depot.lab.simulation.jdk.JdkHooks;
import depot.store.DurableFiles;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.json.JsonMapper;

/// Prepares the classes of a simulation, and runs trials with them in JVMs of their own.
final class SimulationLauncher {
  private static final List<String> JVM_OPTIONS =
      List.of(
          "--add-opens=java.base/java.lang=ALL-UNNAMED",
          "--add-exports=java.base/" + JdkHooks.class.getPackageName() + "=ALL-UNNAMED",
          "--enable-native-access=ALL-UNNAMED",
          // Every identity hash is the same, so the order of a hash table repeats.
          "-XX:+UnlockExperimentalVMOptions",
          "-XX:hashCode=2",
          // Nodes size their pools and their plans by these two.
          "-XX:ActiveProcessorCount=2",
          "-Xmx1500m",
          "-XX:+UseSerialGC",
          // See journal/decisions/jit-miscompilation.md.
          "-XX:+UnlockDiagnosticVMOptions",
          "-XX:-ReduceAllocationMerges",
          // The threads of a killed process are then garbage.
          "-Djdk.trackAllThreads=false");

  private final Path directory;
  private final Path jdk;
  private final Path classes;
  private final boolean splits;

  /// @param directory gets the edited classes and the nodes' disks
  /// @param splits see [SimulatedTrial]
  SimulationLauncher(Path directory, Optional<SimulatedBug> bug, boolean splits)
      throws IOException {
    this.splits = splits;
    this.directory = directory.toAbsolutePath();
    jdk = Files.createTempDirectory(this.directory, "jdk");
    classes = Files.createTempDirectory(this.directory, "classes");
    JdkPatch.write(jdk);
    if (bug.isPresent()) {
      bug.get().writeClasses(classes);
    }
    CallRedirects.write(classes);
  }

  /// Runs the seeds one after another in one JVM.
  ///
  /// @param logLevel of the nodes' logs, which go to standard output
  /// @throws IOException if the simulation could not go on
  List<SimulationResult> run(List<Long> seeds, String logLevel, Consumer<SimulationResult> onResult)
      throws IOException, InterruptedException {
    return run(seeds, logLevel, List.of(), onResult);
  }

  /// Runs a [CrowdTrial]. Each node has a map of them all.
  List<SimulationResult> runCrowd(
      int nodes, long seed, String logLevel, Consumer<SimulationResult> onResult)
      throws IOException, InterruptedException {
    List<String> options =
        List.of(
            "-D%s=%s".formatted(SimulationWorker.CROWD_PROPERTY, nodes),
            "-Xmx%sm".formatted(1_500 + nodes + (long) nodes * nodes / 1_000));
    return run(List.of(seed), logLevel, options, onResult);
  }

  private List<SimulationResult> run(
      List<Long> seeds, String logLevel, List<String> options, Consumer<SimulationResult> onResult)
      throws IOException, InterruptedException {
    var command = new ArrayList<String>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add("--patch-module=java.base=" + jdk);
    command.addAll(JVM_OPTIONS);
    command.addAll(options);
    command.addAll(List.of("-cp", classPath(), SimulationWorker.class.getName()));
    command.add(logLevel);
    command.add(Boolean.toString(splits));
    seeds.forEach(seed -> command.add(seed.toString()));
    Path disks = Files.createTempDirectory(directory, "disks");
    Process worker =
        new ProcessBuilder(command).directory(disks.toFile()).redirectErrorStream(true).start();
    var results = new ArrayList<SimulationResult>();
    try (var output = worker.inputReader(UTF_8)) {
      for (String line = output.readLine(); line != null; line = output.readLine()) {
        if (line.startsWith(SimulationWorker.RESULT_PREFIX)) {
          String json = line.substring(SimulationWorker.RESULT_PREFIX.length());
          results.add(JsonMapper.shared().readValue(json, SimulationResult.class));
          onResult.accept(results.getLast());
        } else {
          System.out.println(line);
        }
      }
      if (worker.waitFor() != 0) {
        throw new IOException(
            "the simulation failed in seed %s; its output says why"
                .formatted(seeds.get(Math.min(results.size(), seeds.size() - 1))));
      }
      return results;
    } finally {
      worker.destroyForcibly().waitFor();
      DurableFiles.deleteTree(disks);
    }
  }

  private String classPath() {
    return Stream.concat(
            Stream.of(classes),
            Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator, -1))
                .map(Path::of))
        .map(path -> path.toAbsolutePath().toString())
        .collect(Collectors.joining(File.pathSeparator));
  }
}
