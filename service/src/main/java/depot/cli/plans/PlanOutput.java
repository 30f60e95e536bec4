package depot.cli.plans;

import depot.cli.common.ExitCode;
import depot.cli.common.InputPaths;
import depot.cli.common.PlanSummaryText;
import depot.cli.common.Terminal;
import depot.formats.BadInputException;
import depot.formats.PlanFiles;
import depot.formats.SiteFormats;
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
    boolean curve = !plan.smallerPlans().isEmpty();
    List<String> lines =
        new ArrayList<>(curve ? PlanSummaryText.curve(plan) : PlanSummaryText.of(plan));
    if (out != null) {
      List<Plan> plans = plan.forEachK();
      List<Path> directories = directories(out, plans.stream().map(Plan::k).toList());
      for (int i = 0; i < plans.size(); i++) {
        byte[] map = MapPage.standalone(plans.get(i), answer.density());
        PlanFiles.write(plans.get(i), Map.of(MapPage.FILE_NAME, map), directories.get(i));
      }
      if (curve) {
        Files.write(out.resolve("curve.csv"), SiteFormats.curve(plan));
        Files.writeString(out.resolve("curve.svg"), CurvePlot.svg(plans));
      }
      lines.add("Plan %s is in %s".formatted(plan.id(), out));
    }
    lines.forEach(terminal::result);
    return plan.complete() ? ExitCode.DONE : ExitCode.PARTIAL;
  }

  /// Where the plan for each k goes.
  static List<Path> directories(Path out, List<Integer> ks) {
    return ks.size() == 1 ? List.of(out) : ks.stream().map(k -> out.resolve(k.toString())).toList();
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
