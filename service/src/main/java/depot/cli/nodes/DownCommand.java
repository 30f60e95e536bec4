package depot.cli.nodes;

import depot.cli.common.ExitCode;
import depot.cli.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/// `depot down`.
@Command(
    name = "down",
    description = "Stops a cluster that 'depot up' started. Its data stays.",
    mixinStandardHelpOptions = true)
public final class DownCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Option(names = "--dir", required = true, description = "As given to 'depot up'.")
  private Path directory;

  @Override
  public Integer call() throws IOException, InterruptedException {
    spec.commandLine().getErr().printf("Stopped %s nodes%n", LocalCluster.down(directory)).flush();
    return ExitCode.DONE;
  }
}
