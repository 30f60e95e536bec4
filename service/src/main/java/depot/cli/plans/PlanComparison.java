package depot.cli.plans;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import depot.cli.common.Measure;
import depot.cli.common.PlanSummaryText;
import depot.formats.FormulaGuard;
import depot.formats.Gazetteer;
import depot.geometry.Space;
import depot.geometry.Weights;
import depot.plan.Assignment;
import depot.plan.ByRoad;
import depot.plan.Plan;
import depot.plan.SiteLabel;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.core.StreamWriteFeature;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/// Two plans on the same drops, as text and as files.
///
/// @param measuredAs the plan in whose unit the distances are
/// @param versions of the partitions that were read from a cluster
record PlanComparison(
    Side first,
    Side second,
    Plan measuredAs,
    List<Band> bands,
    List<SiteChange> changes,
    SortedMap<Integer, Long> versions) {
  static final String FIGURES = "comparison.json";
  static final String CHANGES = "changes.csv";

  record Side(String directory, Plan plan, TripTotals trips) {
    boolean hasAssignment() {
      return plan.details(Assignment.class).isPresent();
    }
  }

  /// @param text as it was given
  record Band(String text, double distance) {}

  List<String> lines() {
    var rows = new ArrayList<List<String>>();
    rows.add(List.of("", first.directory, second.directory, "Change"));
    rows.add(
        row("Depots", it -> it.plan.sites().size(), it -> "%,d".formatted(it.plan.sites().size())));
    rows.add(distanceRow("Longest trip", TripTotals::longest));
    rows.add(distanceRow("Mean trip", TripTotals::meanDistance));
    rows.add(
        row(
            Measure.of(measuredAs) == Measure.SECONDS ? "Total time" : "Total distance",
            it -> it.trips.totalDistance(),
            it -> PlanSummaryText.total(measuredAs, it.trips.totalDistance())));
    for (int band = 0; band < bands.size(); band++) {
      BigDecimal before = percentWithin(first, band);
      BigDecimal after = percentWithin(second, band);
      rows.add(
          List.of(
              "Within " + bands.get(band).text,
              before + "%",
              after + "%",
              "%+.2f points".formatted(after.subtract(before))));
    }
    rows.add(
        row(
            "Greatest demand",
            it -> (double) it.trips.greatestDemand(),
            it -> weight(it.trips.greatestDemand())));
    boolean someAreUnreached = first.trips.unservedWeight() + second.trips.unservedWeight() > 0;
    if (someAreUnreached) {
      rows.add(
          row(
              isByRoad() ? "Not reached by road" : "Given no depot",
              it -> (double) it.trips.unservedWeight(),
              it -> weight(it.trips.unservedWeight())));
    }
    TripTotals all = second.trips;
    var lines = new ArrayList<String>();
    lines.add(
        "On the same %s%s, %s:"
            .formatted(
                PlanSummaryText.count(all.drops(), "drop"),
                all.weight() == all.drops() * Weights.UNIT
                    ? ""
                    : ", by their weight of " + weight(all.weight()),
                first.hasAssignment() || second.hasAssignment()
                    ? "each at its nearest depot, or under a capacity where the plan's assignment sends it"
                    : "each at its nearest depot%s, whatever a plan's cover"
                        .formatted(isByRoad() ? " by road" : "")));
    lines.addAll(aligned(rows));
    if (someAreUnreached) {
      lines.add(
          "Each plan's longest and mean trips and the total leave out what it does not reach, so one that reaches more may seem worse. The shares are of all the drops");
    }
    for (Side side : List.of(first, second)) {
      if (side.trips.unplannedWeight() > 0) {
        lines.add(
            "The assignment of %s has no room for a weight of %s, so its depots may be over their capacities"
                .formatted(side.directory, weight(side.trips.unplannedWeight())));
      }
    }
    lines.add(
        "%s moved by over %s, %,d stayed, %,d opened and %,d closed"
            .formatted(
                PlanSummaryText.count(count(SiteChange.Kind.MOVED), "depot"),
                PlanSummaryText.radius(space(), SiteChange.threshold(first.plan, second.plan)),
                count(SiteChange.Kind.STAYED),
                count(SiteChange.Kind.OPENED),
                count(SiteChange.Kind.CLOSED)));
    return lines;
  }

  byte[] json() {
    ObjectNode all = JsonMapper.shared().createObjectNode();
    all.put("space", space().toString())
        .put("byRoad", isByRoad())
        .put("drops", second.trips.drops())
        .put("weight", Weights.decimal(second.trips.weight()));
    for (Side side : List.of(first, second)) {
      TripTotals trips = side.trips;
      ObjectNode one =
          all.withArray("plans")
              .addObject()
              .put("directory", side.directory)
              .put("id", side.plan.id())
              .put("sites", side.plan.sites().size())
              .put("longestDistance", trips.longest())
              .put("meanDistance", trips.meanDistance())
              .put("totalDistance", trips.totalDistance())
              .put("greatestDemand", Weights.decimal(trips.greatestDemand()))
              .put("unserved", Weights.decimal(trips.unservedWeight()));
      if (side.hasAssignment()) {
        one.put("unplanned", Weights.decimal(trips.unplannedWeight()));
      }
      for (int band = 0; band < bands.size(); band++) {
        one.withArray("within")
            .addObject()
            .put("distance", bands.get(band).distance)
            .put("weight", Weights.decimal(trips.weightWithin(band)))
            .put("share", (double) trips.weightWithin(band) / (double) trips.weight());
      }
    }
    ObjectNode counts =
        all.putObject("changes").put("threshold", SiteChange.threshold(first.plan, second.plan));
    for (SiteChange.Kind kind : SiteChange.Kind.values()) {
      counts.put(kind.toString(), count(kind));
    }
    versions.forEach((partition, version) ->
        all.withArray("partitions")
            .addObject()
            .put("partition", partition)
            .put("version", version));
    return JsonMapper.shared()
        .writerWithDefaultPrettyPrinter()
        .with(StreamWriteFeature.WRITE_BIGDECIMAL_AS_PLAIN)
        .writeValueAsBytes(all);
  }

  /// A row for each depot, with its columns in the first plan and then in the second.
  byte[] changesCsv() throws IOException {
    var columns = new ArrayList<>(List.of("id", "code", "name", "demand"));
    columns.addAll(space().axisNames());
    if (space() == Space.GEO) {
      columns.add("town");
    }
    var header = new ArrayList<>(List.of("change", "distance"));
    for (String prefix : List.of("first_", "second_")) {
      columns.forEach(column -> header.add(prefix + column));
    }
    List<String> absent = Collections.nCopies(columns.size(), "");
    var bytes = new ByteArrayOutputStream();
    try (CsvWriter csv = CsvWriter.builder().lineDelimiter(LineDelimiter.LF).build(bytes)) {
      csv.writeRecord(header);
      for (SiteChange change : changes) {
        boolean paired = change.before() >= 0 && change.after() >= 0;
        csv.writeRecord(
            Stream.of(
                    List.of(
                        change.kind().toString(), paired ? Double.toString(change.distance()) : ""),
                    change.before() < 0 ? absent : fields(first, change.before()),
                    change.after() < 0 ? absent : fields(second, change.after()))
                .flatMap(List::stream)
                .map(FormulaGuard::cell)
                .toList());
      }
    }
    return bytes.toByteArray();
  }

  private List<String> fields(Side side, int site) {
    SiteLabel label = side.plan.labels().get(site);
    var fields =
        new ArrayList<>(
            List.of(
                Long.toString(label.id()),
                label.code(),
                label.columns().getOrDefault("name", ""),
                Weights.decimal(side.trips.demand(site)).toPlainString()));
    Arrays.stream(side.plan.sites().at(site)).forEach(at -> fields.add(Double.toString(at)));
    if (space() == Space.GEO) {
      fields.add(Gazetteer.nearest(side.plan.sites(), site).name());
    }
    return fields;
  }

  private Space space() {
    return second.plan.space();
  }

  private boolean isByRoad() {
    return measuredAs.details(ByRoad.MapUse.class).isPresent();
  }

  private long count(SiteChange.Kind kind) {
    return changes.stream().filter(change -> change.kind() == kind).count();
  }

  private List<String> distanceRow(String name, ToDoubleFunction<TripTotals> distance) {
    return row(
        name,
        it -> distance.applyAsDouble(it.trips),
        it -> PlanSummaryText.radius(measuredAs, distance.applyAsDouble(it.trips)));
  }

  private List<String> row(String name, ToDoubleFunction<Side> value, Function<Side, String> text) {
    double ratio = value.applyAsDouble(second) / value.applyAsDouble(first);
    String change = Double.isFinite(ratio) ? "%+.1f%%".formatted(100 * (ratio - 1)) : "";
    return List.of(name, text.apply(first), text.apply(second), change);
  }

  /// Rounded down, so that 100% means all.
  private static BigDecimal percentWithin(Side side, int band) {
    return BigDecimal.valueOf(side.trips.weightWithin(band))
        .movePointRight(2)
        .divide(BigDecimal.valueOf(side.trips.weight()), 2, RoundingMode.DOWN);
  }

  private static String weight(long thousandths) {
    return PlanSummaryText.weight(Weights.decimal(thousandths));
  }

  private static List<String> aligned(List<List<String>> rows) {
    String format =
        Stream.of(0, 1, 2, 3)
            .map(column ->
                rows.stream().mapToInt(row -> row.get(column).length()).max().orElseThrow() + "s")
            .collect(Collectors.joining("   %", "  %-", ""));
    return rows.stream().map(row -> format.formatted(row.toArray())).toList();
  }
}
