package depot.cli.plans;

import depot.cli.common.ExitCode;
import depot.cli.common.InputPaths;
import depot.cli.common.PlanSummaryText;
import depot.cli.common.Terminal;
import depot.formats.BadInputException;
import depot.formats.PlanFiles;
import depot.plan.Plan;
import depot.planner.PlanOutcome;
import depot.web.MapPage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;

/// Prints a plan and writes its files, for every command that gets one.
public final class PlanOutput {
  private PlanOutput() {}

  /// Describes the plan, and writes its files if there is a directory for them.
  ///
  /// @return the exit code
  public static int deliver(PlanSource.Answer answer, @Nullable Path out, Terminal terminal)
      throws IOException {
    Plan plan =
        switch (answer.outcome()) {
          case PlanOutcome.Issued(Plan issued) -> issued;
          case PlanOutcome.Unavailable(String reason, _) -> throw new IOException(reason);
          case PlanOutcome.Unanswerable(String reason) ->
              throw new IOException("refused: " + reason);
        };
    List<String> lines = new ArrayList<>(PlanSummaryText.of(plan));
    if (out != null) {
      PlanFiles.write(
          plan, Map.of(MapPage.FILE_NAME, MapPage.standalone(plan, answer.density())), out);
      lines.add("Plan %s is in %s".formatted(plan.id(), out));
    }
    lines.forEach(terminal::result);
    return plan.complete() ? ExitCode.DONE : ExitCode.PARTIAL;
  }

  /// Checks before planning, and without creating the directory, that it can be written and that
  /// doing so would overwrite none of the command's inputs.
  public static void requireWritable(CommandSpec command, Path directory) throws IOException {
    InputPaths.requireNotAnInput(command, "--out", directory);
    for (String name : PlanFiles.NAMES) {
      InputPaths.requireNotAnInput(command, "--out", directory.resolve(name));
    }
    InputPaths.requireNotAnInput(command, "--out", directory.resolve(MapPage.FILE_NAME));
    Path existing = directory.toAbsolutePath();
    while (!Files.exists(existing) && existing.getParent() != null) {
      existing = existing.getParent();
    }
    if (!Files.isDirectory(existing) || !Files.isWritable(existing)) {
      throw new BadInputException(
          existing.toString(), "--out needs this to be a writable directory");
    }
  }
}
