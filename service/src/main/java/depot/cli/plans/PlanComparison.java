package depot.cli.plans;

import static depot.cli.plans.ServiceReport.weight;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import depot.cli.common.Measure;
import depot.cli.common.ObjectiveText;
import depot.cli.common.PlanSummaryText;
import depot.cli.plans.ReportOptions.Band;
import depot.cli.plans.ServiceReport.Side;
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
import java.util.Optional;
import java.util.SortedMap;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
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

  ReportTable table() {
    var rows = new ArrayList<List<String>>();
    rows.add(List.of("", first.name(), second.name(), "Change"));
    rows.add(
        row(
            "Depots",
            it -> it.plan().sites().size(),
            it -> "%,d".formatted(it.plan().sites().size())));
    rows.add(distanceRow("Longest trip", TripSums::longest));
    rows.add(distanceRow("Mean trip", TripSums::meanDistance));
    rows.add(
        row(
            Measure.of(measuredAs) == Measure.SECONDS ? "Total time" : "Total distance",
            it -> it.all().totalDistance(),
            it -> PlanSummaryText.total(measuredAs, it.all().totalDistance())));
    rates()
        .ifPresent(rates ->
            rows.add(
                row(
                    "Cost",
                    rates::costOf,
                    it -> ObjectiveText.cost(rates.costOf(it), RoundingMode.HALF_EVEN))));
    for (int band = 0; band < bands.size(); band++) {
      BigDecimal before = first.all().percentWithin(band);
      BigDecimal after = second.all().percentWithin(band);
      rows.add(
          List.of(
              "Within " + bands.get(band).text(),
              before + "%",
              after + "%",
              "%+.2f points".formatted(after.subtract(before))));
    }
    rows.add(
        row(
            "Greatest demand",
            it -> (double) it.trips().greatestDemand(),
            it -> weight(it.trips().greatestDemand())));
    if (someAreUnreached()) {
      rows.add(
          row(
              isByRoad() ? "Not reached by road" : "Given no depot",
              it -> (double) it.all().unservedWeight(),
              it -> weight(it.all().unservedWeight())));
    }
    long drops = second.trips().drops();
    long weight = second.all().weight();
    return new ReportTable(
        "On the same %s%s, %s"
            .formatted(
                PlanSummaryText.count(drops, "drop"),
                weight == drops * Weights.UNIT ? "" : ", by their weight of " + weight(weight),
                hasAssignment(first) || hasAssignment(second)
                    ? "each at its nearest depot, or under a capacity where the plan's assignment sends it"
                    : "each at its nearest depot%s, whatever a plan's cover"
                        .formatted(isByRoad() ? " by road" : "")),
        rows);
  }

  private Optional<CostRates> rates() {
    return isByRoad() ? Optional.empty() : CostRates.forBoth(first.plan(), second.plan());
  }

  private boolean someAreUnreached() {
    return first.all().unservedWeight() + second.all().unservedWeight() > 0;
  }

  List<String> lines() {
    var lines = new ArrayList<>(table().lines());
    if (someAreUnreached()) {
      lines.add(
          "Each plan's longest and mean trips and the total leave out what it does not reach, so one that reaches more may seem worse. The shares are of all the drops");
    }
    for (Side side : List.of(first, second)) {
      if (side.trips().unplannedWeight() > 0) {
        lines.add(
            "The assignment of %s has no room for a weight of %s, so its depots may be over their capacities"
                .formatted(side.name(), weight(side.trips().unplannedWeight())));
      }
    }
    lines.add(
        "%s moved by over %s, %,d stayed, %,d opened and %,d closed"
            .formatted(
                PlanSummaryText.count(count(SiteChange.Kind.MOVED), "depot"),
                PlanSummaryText.radius(space(), SiteChange.threshold(first.plan(), second.plan())),
                count(SiteChange.Kind.STAYED),
                count(SiteChange.Kind.OPENED),
                count(SiteChange.Kind.CLOSED)));
    return lines;
  }

  byte[] json() {
    ObjectNode all = JsonMapper.shared().createObjectNode();
    all.put("space", space().toString())
        .put("byRoad", isByRoad())
        .put("drops", second.trips().drops())
        .put("weight", Weights.decimal(second.all().weight()));
    for (Side side : List.of(first, second)) {
      TripSums trips = side.all();
      ObjectNode one =
          all.withArray("plans")
              .addObject()
              .put("directory", side.name())
              .put("id", side.plan().id())
              .put("sites", side.plan().sites().size())
              .put("longestDistance", trips.longest())
              .put("meanDistance", trips.meanDistance())
              .put("totalDistance", trips.totalDistance())
              .put("greatestDemand", Weights.decimal(side.trips().greatestDemand()))
              .put("unserved", Weights.decimal(trips.unservedWeight()));
      rates().ifPresent(rates -> one.put("cost", rates.costOf(side)));
      if (hasAssignment(side)) {
        one.put("unplanned", Weights.decimal(side.trips().unplannedWeight()));
      }
      for (int band = 0; band < bands.size(); band++) {
        one.withArray("within")
            .addObject()
            .put("distance", bands.get(band).distance())
            .put("weight", Weights.decimal(trips.weightWithin(band)))
            .put("share", trips.shareWithin(band));
      }
    }
    ObjectNode counts =
        all.putObject("changes")
            .put("threshold", SiteChange.threshold(first.plan(), second.plan()));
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
    SiteLabel label = side.plan().labels().get(site);
    var fields =
        new ArrayList<>(
            List.of(
                Long.toString(label.id()),
                label.code(),
                label.columns().getOrDefault("name", ""),
                Weights.decimal(side.trips().ofSite(site).weight()).toPlainString()));
    Arrays.stream(side.plan().sites().at(site)).forEach(at -> fields.add(Double.toString(at)));
    if (space() == Space.GEO) {
      fields.add(Gazetteer.nearest(side.plan().sites(), site).name());
    }
    return fields;
  }

  private Space space() {
    return second.plan().space();
  }

  private boolean isByRoad() {
    return measuredAs.details(ByRoad.MapUse.class).isPresent();
  }

  private long count(SiteChange.Kind kind) {
    return changes.stream().filter(change -> change.kind() == kind).count();
  }

  private List<String> distanceRow(String name, ToDoubleFunction<TripSums> distance) {
    return row(
        name,
        it -> distance.applyAsDouble(it.all()),
        it -> PlanSummaryText.radius(measuredAs, distance.applyAsDouble(it.all())));
  }

  private List<String> row(String name, ToDoubleFunction<Side> value, Function<Side, String> text) {
    double ratio = value.applyAsDouble(second) / value.applyAsDouble(first);
    String change = Double.isFinite(ratio) ? "%+.1f%%".formatted(100 * (ratio - 1)) : "";
    return List.of(name, text.apply(first), text.apply(second), change);
  }

  private static boolean hasAssignment(Side side) {
    return side.plan().details(Assignment.class).isPresent();
  }
}
