package depot.lab;

import depot.cli.local.ClusterFile;
import depot.geometry.Space;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/// The shipped program, run as a user would run it.
public final class DepotProcess {
  private DepotProcess() {}

  /// Runs one command. All that it prints goes to this process's standard error.
  ///
  /// @throws IOException if it fails
  public static void run(Object... arguments) throws IOException, InterruptedException {
    execute(
        List.of(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-XX:+UnlockDiagnosticVMOptions",
            "-XX:-ReduceAllocationMerges",
            "-jar",
            jar().toString()),
        arguments);
  }

  /// The same through the `depot` script, for a command whose start is measured.
  public static void launch(Object... arguments) throws IOException, InterruptedException {
    execute(List.of(Path.of(System.getProperty("depot.root", "."), "depot").toString()), arguments);
  }

  private static void execute(List<String> program, Object[] arguments)
      throws IOException, InterruptedException {
    var command = new ArrayList<>(program);
    Arrays.stream(arguments).map(String::valueOf).forEach(command::add);
    Process process = new ProcessBuilder(command).redirectError(Redirect.INHERIT).start();
    try (var output = process.getInputStream()) {
      output.transferTo(System.err);
    }
    if (process.waitFor() != 0) {
      throw new IOException(
          "depot %s ended with code %d".formatted(List.of(arguments), process.exitValue()));
    }
  }

  /// `depot up`, on any free ports.
  public static ClusterFile up(
      Path directory, int nodes, int partitions, Space space, String... nodeOptions)
      throws IOException, InterruptedException {
    return up(directory, nodes, 1, partitions, space, nodeOptions);
  }

  public static ClusterFile up(
      Path directory, int nodes, int zones, int partitions, Space space, String... nodeOptions)
      throws IOException, InterruptedException {
    var arguments =
        new ArrayList<Object>(List.of("up", "--port", 0, "--dir", directory, "--zones", zones));
    arguments.addAll(List.of("--nodes", nodes, "--partitions", partitions, "--space", space, "--"));
    arguments.addAll(List.of(nodeOptions));
    run(arguments.toArray());
    return ClusterFile.read(directory);
  }

  public static Path jar() {
    return Path.of(System.getProperty("depot.root", ""), "service/target/depot.jar")
        .toAbsolutePath();
  }
}
