package depot.cli.nodes;

import depot.cli.common.ExitCode;
import depot.cli.local.AotCache;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/// `depot train`.
@Command(
    name = "train",
    description = {
      "Builds the JDK's AOT cache beside depot.jar, with which nodes and commands start sooner.",
      "A release comes with one. Run this if your JDK is another, and after updating it."
    },
    mixinStandardHelpOptions = true)
public final class TrainCommand implements Callable<Integer> {
  private static final List<String> FILE_COMMANDS =
      List.of(
          "generate courier --points 20000 --partitions 2 --out /drops",
          "plan /drops -k 20 --seconds 1 --out /plan",
          "verify /plan /drops",
          "score /plan /drops --out /score",
          "compare /plan /score /drops",
          "assign /plan /drops --out /assigned.csv");

  @Spec private CommandSpec spec;

  @Option(names = AotCache.RECORD_OPTION, hidden = true)
  private @Nullable Path trainingDirectory;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (trainingDirectory == null) {
      spec.commandLine().getOut().println(AotCache.build());
    } else {
      runFileCommands(trainingDirectory);
      TrainingRun.run(trainingDirectory);
    }
    return ExitCode.DONE;
  }

  /// So that the cache holds their classes too.
  private void runFileCommands(Path directory) throws IOException {
    for (String line : FILE_COMMANDS) {
      String[] words =
          Stream.of(line.split(" ", -1))
              .map(word -> word.startsWith("/") ? directory + word : word)
              .toArray(String[]::new);
      if (spec.root().commandLine().execute(words) != ExitCode.DONE) {
        throw new IOException("the training run failed at 'depot %s'".formatted(line));
      }
    }
  }
}
