package depot.cli.plans;

import depot.cli.common.Measure;
import depot.cli.common.PolygonFiles;
import depot.files.PolygonReader;
import depot.formats.DistanceLiteral;
import depot.formats.TimeLiteral;
import depot.geometry.Polygon;
import depot.geometry.Space;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/// What `plan`, `score` and `compare` report of who is served badly.
final class ReportOptions {
  /// @param text as it was given
  record Band(String text, double distance) {}

  private static final int MAX_BANDS = 100;

  // Gains the mean trip, the bands and the busiest days. Off, because it reads every drop again,
  // and a cluster must export them. Turn it on when those figures are wanted. See
  // journal/decisions/mixed-rules.md.
  @Option(
      names = "--report",
      description =
          "Read the drops again, for the mean trip, the shares within bands, and under a capacity per day each depot's busiest day. A comparison always does.")
  private boolean isAsked;

  @Option(
      names = "--bands",
      split = ",",
      paramLabel = "LENGTH",
      description =
          "Give the share within each of these, such as 10km,25km, or 15min by road, and each depot's demand with no second depot that near (default: about a quarter, half and all of the radius).")
  private List<String> bandTexts = List.of();

  @Option(
      names = "--districts",
      paramLabel = "POLYGONS",
      description = "Give those shares for each feature of this GeoJSON file too.")
  private @Nullable Path districts;

  @Option(
      names = "--district-name",
      paramLabel = "PROPERTY",
      description = "Names the districts; features with the same value are one (default: name).")
  private @Nullable String nameProperty;

  boolean areGiven() {
    return isAsked || districts != null || !bandTexts.isEmpty();
  }

  SequencedMap<String, List<Polygon>> districts(PolygonFiles polygons, PolygonReader reader) {
    if (districts == null && nameProperty != null) {
      throw new IllegalArgumentException("--district-name needs --districts");
    }
    return districts == null
        ? new LinkedHashMap<>()
        : polygons.readNamed(districts, reader, Optional.ofNullable(nameProperty));
  }

  /// In ascending order.
  ///
  /// @param radius sets the usual ones
  List<Band> bands(Space space, Measure measure, double radius) {
    if (bandTexts.size() > MAX_BANDS) {
      throw new IllegalArgumentException("--bands takes at most %s".formatted(MAX_BANDS));
    }
    List<String> texts =
        !bandTexts.isEmpty() || radius == 0
            ? bandTexts
            : DoubleStream.of(radius / 4, radius / 2, radius)
                .mapToObj(measure::roundLiteral)
                .toList();
    return texts.stream()
        .map(String::strip)
        .distinct()
        .map(text ->
            new Band(
                text,
                measure == Measure.SECONDS
                    ? TimeLiteral.seconds("a band", text)
                    : DistanceLiteral.parse("a band", text).in(space)))
        .sorted(Comparator.comparingDouble(Band::distance))
        .toList();
  }
}
