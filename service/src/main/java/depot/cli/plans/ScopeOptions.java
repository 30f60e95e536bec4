package depot.cli.plans;

import depot.cli.common.PartitionRanges;
import depot.cli.common.PolygonFiles;
import depot.files.PolygonReader;
import depot.plan.Scope;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/// The options that narrow a question to some of the drops.
final class ScopeOptions {
  /// Bounds the list that a range becomes.
  private static final int MAX_PARTITIONS = 1_000_000;

  @Option(
      names = "--only",
      split = ",",
      paramLabel = "P[-Q]",
      description = "Just these partitions, such as 3,10-19.")
  private List<String> only = List.of();

  @Option(
      names = "--within",
      paramLabel = "GEOJSON",
      description = "Only the drops in these polygons. The plan says how many it left out.")
  private List<Path> within = List.of();

  @Option(
      names = "--exclude",
      paramLabel = "GEOJSON",
      description = "Leaves out the drops in these polygons. The plan says how many.")
  private List<Path> exclude = List.of();

  @Mixin private PolygonFiles polygons = new PolygonFiles();

  @Mixin private WindowOptions window = new WindowOptions();

  /// Whether no partitions and no polygons are given.
  boolean isEmpty() {
    return only.isEmpty() && within.isEmpty() && exclude.isEmpty();
  }

  Scope scope(PolygonReader reader) {
    return new Scope(
        PartitionRanges.parse("--only", only, MAX_PARTITIONS),
        polygons.read(within, reader),
        polygons.read(exclude, reader),
        window.window());
  }
}
