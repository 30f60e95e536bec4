package depot.cli.nodes;

import depot.cli.common.ExitCode;
import depot.cli.local.AotCache;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/// `depot train`.
@Command(
    name = "train",
    description = {
      "Builds the JDK's AOT cache beside depot.jar, with which nodes start sooner.",
      "A release comes with one. Run this if your JDK is another, and after updating it."
    },
    mixinStandardHelpOptions = true)
public final class TrainCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Option(names = AotCache.RECORD_OPTION, hidden = true)
  private @Nullable Path trainingDirectory;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (trainingDirectory == null) {
      spec.commandLine().getOut().println(AotCache.build());
    } else {
      TrainingRun.run(trainingDirectory);
    }
    return ExitCode.DONE;
  }
}
