package depot.cli.plans;

import depot.cli.common.PartitionRanges;
import depot.files.PolygonValidator;
import depot.formats.GeoJsonPolygons;
import depot.geometry.Polygon;
import depot.plan.Scope;
import java.nio.file.Path;
import java.util.List;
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

  boolean isEmpty() {
    return only.isEmpty() && within.isEmpty() && exclude.isEmpty();
  }

  Scope scope() {
    return new Scope(
        PartitionRanges.parse("--only", only, MAX_PARTITIONS), polygons(within), polygons(exclude));
  }

  private static List<Polygon> polygons(List<Path> files) {
    return files.stream()
        .flatMap(file ->
            GeoJsonPolygons.read(file.toString(), QuestionFiles.bytes(file), new PolygonValidator())
                .stream())
        .toList();
  }
}
