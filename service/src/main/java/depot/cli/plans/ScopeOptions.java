package depot.cli.plans;

import depot.cli.common.PartitionRanges;
import depot.files.PolygonValidator;
import depot.formats.BadInputException;
import depot.formats.GeoJsonPolygons;
import depot.geometry.Polygon;
import depot.plan.Scope;
import java.nio.file.Path;
import java.util.ArrayList;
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

  @Option(
      names = "--repair-polygons",
      description = "Repair polygons that are not valid, such as those that cross themselves.")
  private boolean repair;

  boolean isEmpty() {
    return only.isEmpty() && within.isEmpty() && exclude.isEmpty();
  }

  Scope scope() {
    return new Scope(
        PartitionRanges.parse("--only", only, MAX_PARTITIONS), polygons(within), polygons(exclude));
  }

  private List<Polygon> polygons(List<Path> files) {
    return files.stream().flatMap(file -> polygons(file).stream()).toList();
  }

  private List<Polygon> polygons(Path file) {
    var validator = new PolygonValidator();
    var polygons = new ArrayList<Polygon>();
    GeoJsonPolygons.read(
        file.toString(),
        QuestionFiles.bytes(file),
        polygon -> {
          if (repair) {
            polygons.addAll(validator.repair(polygon));
          } else {
            validator.requireValid(polygon, "; see --repair-polygons");
            polygons.add(polygon);
          }
        });
    // No polygons would mean no limit on the area.
    if (polygons.isEmpty()) {
      throw new BadInputException(file.toString(), "its polygons enclose no area");
    }
    return polygons;
  }
}
