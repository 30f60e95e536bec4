package depot.cli.nodes;

import depot.cli.common.ClusterOptions;
import depot.cli.common.ExitCode;
import depot.client.ClusterConnection;
import depot.client.FoundingClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/// `depot init`.
@Command(
    name = "init",
    description = {
      "Founds a new cluster, once its seeds run and are all empty. Needs the admin token.",
      "If there is a cluster already, it changes nothing, and exits with 1."
    },
    mixinStandardHelpOptions = true)
public final class InitCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private ClusterOptions cluster;

  @Override
  public Integer call() throws IOException {
    PrintWriter err = spec.commandLine().getErr();
    try (ClusterConnection connection = cluster.connect()) {
      String identity =
          new FoundingClient(connection)
              .found(ClusterConnection.DEFAULT_RETRY_TIMEOUT, err::println);
      spec.commandLine()
          .getOut()
          .println(
              "Founded cluster %s. It serves once its data nodes have joined.".formatted(identity));
    }
    return ExitCode.DONE;
  }
}
