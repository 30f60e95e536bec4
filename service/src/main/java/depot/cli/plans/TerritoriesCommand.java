package depot.cli.plans;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;

import depot.cli.common.ExitCode;
import depot.cli.common.InputPaths;
import depot.cli.common.OutputFormat;
import depot.cli.common.PlanSummaryText;
import depot.cli.common.PolygonFiles;
import depot.cli.common.Terminal;
import depot.cli.common.ThreadsOption;
import depot.formats.DraftFile;
import depot.formats.OutputFile;
import depot.formats.PlanFiles;
import depot.geometry.Polygon;
import depot.plan.Plan;
import depot.territory.Territories;
import depot.territory.TerritoryJson;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/// `depot territories`.
@Command(
    name = "territories",
    description = {
      "Writes the area that each of a plan's sites serves, as GeoJSON polygons with the property site.",
      "They show what 'depot assign' answers, also by road and under a capacity."
    },
    mixinStandardHelpOptions = true,
    sortOptions = false)
public final class TerritoriesCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Parameters(paramLabel = "DIR", description = "As given to 'depot plan --out'.")
  private Path directory;

  @Option(
      names = "--clip",
      paramLabel = "POLYGONS",
      description = "GeoJSON of the area to draw, such as a country (default: the whole Earth).")
  private List<Path> clipFiles = List.of();

  @Option(
      names = "--out",
      required = true,
      paramLabel = "FILE",
      description = "The file to write, NAME.geojson; or - for the standard output.")
  private Path out;

  @Mixin private PolygonFiles polygons;
  @Mixin private RoadOptions roads;
  @Mixin private ThreadsOption threads;

  @Override
  public Integer call() throws IOException {
    boolean toStandardOutput = out.equals(OutputFormat.STANDARD_OUTPUT);
    Plan plan = roads.attachTo(PlanFiles.read(directory));
    List<Polygon> clip = polygons.read(clipFiles, () -> Optional.of(plan.space()));
    if (!toStandardOutput) {
      var _ = OutputFormat.of("--out", out, OutputFormat.GEOJSON);
    }
    try (Terminal terminal = toStandardOutput ? Terminal.besideData(spec) : Terminal.of(spec);
        DraftFile draft = toStandardOutput ? null : InputPaths.draftOfOutput(spec, out)) {
      var territories = Territories.of(plan, clip, threads.here());
      if (territories.isEmpty() && !clip.isEmpty()) {
        throw new IllegalArgumentException(
            "the plan serves nothing within --clip; GeoJSON has the longitude first");
      }
      byte[] json = TerritoryJson.write(plan, territories);
      if (draft == null) {
        spec.commandLine().getOut().print(new String(json, UTF_8));
        spec.commandLine().getOut().flush();
      } else {
        try (OutputFile file = draft.open()) {
          file.write(json);
        }
        Files.move(draft.synced(), out, REPLACE_EXISTING);
      }
      terminal.result(
          "Drew the territories of %,d of %s%s"
              .formatted(
                  territories.size(),
                  PlanSummaryText.count(plan.sites().size(), "site"),
                  toStandardOutput ? "" : ". They are in " + out));
      return ExitCode.DONE;
    }
  }
}
