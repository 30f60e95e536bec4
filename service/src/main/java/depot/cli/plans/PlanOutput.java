package depot.cli.plans;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import depot.cli.common.ExitCode;
import depot.cli.common.InputPaths;
import depot.cli.common.PlanSummaryText;
import depot.cli.common.Terminal;
import depot.files.DropFile;
import depot.formats.BadInputException;
import depot.formats.OutputFile;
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
    for (Plan one : plan.forEachK()) {
      String prefix = curve ? "k = %s:".formatted(one.k()) : "";
      ServiceOptions.describe(one).forEach(line -> lines.add(prefix + line));
    }
    if (out != null) {
      List<Plan> plans = plan.forEachK();
      List<Path> directories = directories(out, plans.stream().map(Plan::k).toList());
      try (var _ = OutputLock.take(out)) {
        removeEarlier(out, directories);
        for (int i = 0; i < plans.size(); i++) {
          byte[] map = MapPage.standalone(plans.get(i), answer.density());
          PlanFiles.write(plans.get(i), Map.of(MapPage.FILE_NAME, map), directories.get(i));
        }
        if (curve) {
          OutputFile.write(out.resolve(PlanFiles.CURVE), SiteFormats.curve(plan));
          OutputFile.write(out.resolve(PlanFiles.CURVE_PLOT), CurvePlot.svg(plans).getBytes(UTF_8));
        }
      }
      lines.add("Plan %s is in %s".formatted(plan.id(), out));
    }
    PlanSummaryText.misplacedDepots(plan).forEach(terminal::warn);
    lines.forEach(terminal::result);
    return plan.complete() ? ExitCode.DONE : ExitCode.PARTIAL;
  }

  /// Where the plan for each k goes.
  static List<Path> directories(Path out, List<Integer> ks) {
    return ks.size() == 1 ? List.of(out) : ks.stream().map(k -> out.resolve(k.toString())).toList();
  }

  /// Removes what an earlier command wrote there for other values of k, which would pass for a part
  /// of this result.
  private static void removeEarlier(Path out, List<Path> kept) throws IOException {
    for (Path file : earlierFiles(out, kept)) {
      Files.deleteIfExists(file);
      Path directory = file.getParent();
      if (directory != null && !directory.equals(out) && !Files.isSymbolicLink(directory)) {
        // This removes only an empty directory.
        var _ = directory.toFile().delete();
      }
    }
  }

  /// Only `curve.csv` says which subdirectories are a curve's, and not the user's own plans.
  private static List<Path> earlierFiles(Path out, List<Path> kept) throws IOException {
    Path curve = out.resolve(PlanFiles.CURVE);
    boolean hasCurve = DropFile.of(curve).firstLine().equals(SiteFormats.CURVE_HEADER);
    var directories = new ArrayList<>(List.of(out));
    if (hasCurve) {
      Files.readAllLines(curve, ISO_8859_1).stream()
          .filter(row -> row.matches("\\d+,.*"))
          .forEach(row -> directories.add(out.resolve(row.substring(0, row.indexOf(',')))));
    }
    var files = new ArrayList<Path>();
    for (Path directory : directories) {
      if (!kept.contains(directory) && PlanFiles.holdsPlan(directory)) {
        for (String name : PlanFiles.NAMES) {
          if (PlanFiles.isOfPlan(directory.resolve(name))) {
            files.add(directory.resolve(name));
          }
        }
      }
    }
    if (hasCurve) {
      files.addAll(List.of(out.resolve(PlanFiles.CURVE_PLOT), curve));
    }
    return files;
  }

  /// The check below, for one plan.
  public static void requireWritable(CommandSpec command, Path out) throws IOException {
    requireWritable(command, out, List.of(out));
  }

  /// Checks before planning, and without creating the directories, that they can be written and
  /// that doing so would overwrite or delete none of the command's inputs.
  static void requireWritable(CommandSpec command, Path out, List<Path> directories)
      throws IOException {
    var changed = new ArrayList<>(List.of(out));
    for (Path directory : directories) {
      changed.add(directory);
      changed.addAll(PlanFiles.reservedIn(directory));
    }
    if (directories.size() > 1) {
      changed.addAll(List.of(out.resolve(PlanFiles.CURVE), out.resolve(PlanFiles.CURVE_PLOT)));
    }
    changed.addAll(earlierFiles(out, directories));
    InputPaths.requireNotInputs(command, "--out", changed);
    directories.forEach(PlanOutput::requireWritableAncestor);
  }

  static void requireWritableAncestor(Path directory) {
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
