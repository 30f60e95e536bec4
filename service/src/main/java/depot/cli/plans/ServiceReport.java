package depot.cli.plans;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import depot.cli.common.PlanSummaryText;
import depot.cli.plans.ReportOptions.Band;
import depot.files.DropFile;
import depot.formats.FormulaGuard;
import depot.formats.Gazetteer;
import depot.geometry.Space;
import depot.geometry.Weights;
import depot.plan.Assignment;
import depot.plan.Plan;
import depot.plan.SiteLabel;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// Who is served badly by one plan, or by each of two: the shares of the districts within the
/// bands, and the demand of each depot that has no second one in reach.
///
/// @param measuredAs the plan in whose unit the distances are
record ServiceReport(List<Side> sides, Plan measuredAs, List<Band> bands, Districts districts) {
  static final String DISTRICTS = "report-districts.csv";
  static final String DEPOTS = "report-depots.csv";
  static final String DAYS = "report-days.csv";
  static final List<String> FILES = List.of(DISTRICTS, DEPOTS, DAYS);

  private static final String REST = "(in no district)";
  private static final String ALL = "(all)";

  /// @param all the sum of the trips
  record Side(String name, Plan plan, TripTotals trips, TripSums all) {
    Side(String name, Plan plan, TripTotals trips) {
      this(name, plan, trips, trips.all());
    }
  }

  /// An earlier report would pass for that of the plan which is now written there.
  static void removeFrom(Path directory) throws IOException {
    for (String name : FILES) {
      if (DropFile.of(directory.resolve(name)).firstLine().matches("plan,(district|site),.*")) {
        Files.delete(directory.resolve(name));
      }
    }
  }

  /// Those of the last plan's depots, and of any districts.
  List<ReportTable> tables() {
    var tables = new ArrayList<ReportTable>();
    if (sides.size() == 1) {
      tables.add(tripTable(sides.getFirst().all));
    }
    if (districts.rest() > 0 || sides.size() == 1) {
      tables.add(districtTable());
    }
    if (!bands.isEmpty()) {
      tables.add(depotTable(sides.getLast()));
    }
    busiestDays().forEach(days -> tables.add(days.table(sides.size() > 1)));
    return tables;
  }

  private List<BusiestDays> busiestDays() {
    return sides.stream().flatMap(side -> BusiestDays.of(side).stream()).toList();
  }

  private ReportTable tripTable(TripSums all) {
    return new ReportTable(
        measuredAs.details(Assignment.class).isPresent()
            ? "The trips to the depots of the assignment"
            : "The trips to the nearest depot",
        List.of(
            List.of("Demand served", "Mean trip"),
            List.of(
                weight(all.weight() - all.unservedWeight()),
                PlanSummaryText.radius(measuredAs, all.meanDistance()))));
  }

  private ReportTable districtTable() {
    Side last = sides.getLast();
    Comparator<Integer> worstFirst = (_, _) -> 0;
    for (int band : IntStream.range(0, bands.size()).boxed().toList().reversed()) {
      worstFirst =
          worstFirst.thenComparingDouble(it -> last.trips.ofDistrict(it).shareWithin(band));
    }
    var rows = new ArrayList<List<String>>();
    rows.add(
        row(
            List.of("District", "Demand"),
            band -> "Within " + bands.get(band).text(),
            "Longest trip"));
    rows.add(districtRow(ALL, sides.stream().map(Side::all).toList()));
    listedDistricts()
        .filter(district -> last.trips.ofDistrict(district).weight() > 0)
        .sorted(worstFirst)
        .forEach(district ->
            rows.add(
                districtRow(
                    nameOf(district),
                    sides.stream().map(side -> side.trips.ofDistrict(district)).toList())));
    return new ReportTable(
        "The share of the demand within each band"
            + (districts.rest() > 0 ? ", the worst district first" : ""),
        rows);
  }

  private List<String> districtRow(String name, List<TripSums> ofEachPlan) {
    return row(
        List.of(name, weight(ofEachPlan.getLast().weight())),
        band -> inTurn(ofEachPlan.stream().map(sums -> sums.percentWithin(band) + "%")),
        inTurn(
            ofEachPlan.stream()
                .map(sums ->
                    sums.weight() == sums.unservedWeight()
                        ? "none"
                        : PlanSummaryText.radius(measuredAs, sums.longest()))));
  }

  private static String inTurn(Stream<String> figures) {
    return String.join(" -> ", figures.toList());
  }

  private ReportTable depotTable(Side side) {
    int widest = bands.size() - 1;
    var rows = new ArrayList<List<String>>();
    rows.add(row(List.of("Depot", "Demand"), band -> "None in " + bands.get(band).text()));
    rows.add(depotRow(ALL, side.all));
    IntStream.range(0, side.plan.sites().size())
        .boxed()
        .sorted(Comparator.comparingLong(it -> -side.trips.ofSite(it).weightWithoutSecond(widest)))
        .forEach(site -> rows.add(depotRow(describe(side.plan, site), side.trips.ofSite(site))));
    return new ReportTable(
        "The demand that has no second depot within each band%s, the most first"
            .formatted(sides.size() > 1 ? ", in " + side.name : ""),
        rows);
  }

  private List<String> depotRow(String name, TripSums sums) {
    return row(
        List.of(name, weight(sums.weight() - sums.unservedWeight())),
        band -> weight(sums.weightWithoutSecond(band)));
  }

  static String describe(Plan plan, int site) {
    SiteLabel label = plan.labels().get(site);
    String name = label.columns().getOrDefault("name", label.code());
    boolean takesTown = name.isEmpty() && plan.space() == Space.GEO;
    return (label.id() + " " + (takesTown ? Gazetteer.nearest(plan.sites(), site).name() : name))
        .strip();
  }

  /// By their names.
  Map<String, byte[]> files() throws IOException {
    var ofDistricts = new ArrayList<List<String>>();
    ofDistricts.add(
        row(
            List.of("plan", "district", "demand", "unserved", "meanDistance", "longestDistance"),
            band -> "shareWithin_" + bands.get(band).text()));
    var ofDepots = new ArrayList<List<String>>();
    ofDepots.add(
        row(
            List.of("plan", "site", "code", "name", "demand"),
            band -> "noSecondWithin_" + bands.get(band).text()));
    for (Side side : sides) {
      ofDistricts.add(fields(side, ALL, side.all));
      listedDistricts()
          .forEach(it -> ofDistricts.add(fields(side, nameOf(it), side.trips.ofDistrict(it))));
      for (int site = 0; site < side.plan.sites().size(); site++) {
        SiteLabel label = side.plan.labels().get(site);
        TripSums sums = side.trips.ofSite(site);
        ofDepots.add(
            row(
                List.of(
                    side.name,
                    Long.toString(label.id()),
                    label.code(),
                    label.columns().getOrDefault("name", ""),
                    decimal(sums.weight())),
                band -> decimal(sums.weightWithoutSecond(band))));
      }
    }
    var files = new HashMap<>(Map.of(DISTRICTS, csv(ofDistricts), DEPOTS, csv(ofDepots)));
    var ofDays = new ArrayList<>(List.of(BusiestDays.COLUMNS));
    busiestDays().forEach(days -> ofDays.addAll(days.rows()));
    if (ofDays.size() > 1) {
      files.put(DAYS, csv(ofDays));
    }
    return files;
  }

  private List<String> fields(Side side, String district, TripSums sums) {
    boolean hasTrips = sums.weight() > sums.unservedWeight();
    return row(
        List.of(
            side.name,
            district,
            decimal(sums.weight()),
            decimal(sums.unservedWeight()),
            hasTrips ? Double.toString(sums.meanDistance()) : "",
            hasTrips ? Double.toString(sums.longest()) : ""),
        band -> sums.weight() == 0 ? "" : Double.toString(sums.shareWithin(band)));
  }

  /// Those with names, and the rest if they leave any.
  private Stream<Integer> listedDistricts() {
    int rest = districts.rest();
    boolean hasRest = rest > 0 && sides.getLast().trips.ofDistrict(rest).weight() > 0;
    return IntStream.range(0, hasRest ? rest + 1 : rest).boxed();
  }

  private String nameOf(int district) {
    return district == districts.rest() ? REST : districts.name(district);
  }

  private List<String> row(List<String> first, IntFunction<String> ofBand, String... last) {
    return Stream.of(
            first.stream(), IntStream.range(0, bands.size()).mapToObj(ofBand), Stream.of(last))
        .flatMap(fields -> fields)
        .toList();
  }

  static byte[] csv(List<List<String>> rows) throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (CsvWriter csv = CsvWriter.builder().lineDelimiter(LineDelimiter.LF).build(bytes)) {
      rows.forEach(row -> csv.writeRecord(row.stream().map(FormulaGuard::cell).toList()));
    }
    return bytes.toByteArray();
  }

  static String weight(long thousandths) {
    return PlanSummaryText.weight(Weights.decimal(thousandths));
  }

  static String decimal(long thousandths) {
    return Weights.decimal(thousandths).toPlainString();
  }
}
