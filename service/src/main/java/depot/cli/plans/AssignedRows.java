package depot.cli.plans;

import de.siegmar.fastcsv.writer.CsvWriter;
import depot.cli.common.PlanSummaryText;
import depot.files.DropFiles;
import depot.formats.BadInputException;
import depot.formats.FormulaGuard;
import depot.formats.RowText;
import depot.geometry.Drops;
import depot.geometry.Points;
import depot.geometry.Weights;
import depot.plan.Assignment;
import depot.plan.ByRoad;
import depot.plan.PartialCover;
import depot.plan.Plan;
import depot.plan.Scope;
import depot.plan.SiteLabel;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// The output of `depot assign`. It takes the chunks one at a time, in order.
final class AssignedRows {
  private final Plan plan;
  private final PlanRows ofPlan;
  private final Set<Integer> missing;
  private final List<String> ids;
  private final List<String> codes;
  private final Set<String> columnsSeen;
  private final SiteFinder finder;
  private final @Nullable AssignmentDealer dealer;
  private final boolean hasCover;
  private final boolean mayLeaveOut;
  private final boolean hasCodes;

  /// Those of the header; empty until that is written.
  private List<String> columns = List.of();

  private boolean hasHeader;
  private long assigned;
  private long beyondRadius;
  private long leftOut;
  private long unreachable;
  private long unserved;
  private long unplanned;

  AssignedRows(Plan plan, PlanRows ofPlan, SiteFinder finder, List<String> knownColumns) {
    this.plan = plan;
    this.columnsSeen = new LinkedHashSet<>(knownColumns);
    this.ofPlan = ofPlan;
    this.missing = Set.copyOf(plan.missing());
    this.ids = plan.labels().stream().map(label -> Long.toString(label.id())).toList();
    this.codes = plan.labels().stream().map(SiteLabel::code).toList();
    this.finder = finder;
    this.dealer = plan.details(Assignment.class).map(AssignmentDealer::new).orElse(null);
    this.hasCover = plan.details(PartialCover.Outcome.class).isPresent();
    this.mayLeaveOut =
        (dealer != null && hasCover)
            || !plan.question().scope().equals(Scope.EVERYTHING)
            || !plan.complete()
            || plan.details(ByRoad.MapUse.class).isPresent();
    this.hasCodes = plan.labels().stream().anyMatch(label -> !label.code().isEmpty());
  }

  Consumer<DropFiles.Chunk> writingTo(CsvWriter csv) {
    return chunk -> write(chunk, csv);
  }

  /// Writes the header, if no row has done so.
  void finish(CsvWriter csv) {
    writeHeaderOnce(csv);
  }

  /// Whether some row had a column that the header lacks. It has then stopped writing.
  boolean lacksColumns() {
    return columnsSeen.size() > columns.size();
  }

  List<String> columnsSeen() {
    return List.copyOf(columnsSeen);
  }

  private void writeHeaderOnce(CsvWriter csv) {
    if (hasHeader) {
      return;
    }
    hasHeader = true;
    columns = columnsSeen();
    var added = new ArrayList<String>();
    addTo(added, "site", "distance", "leftOut", "siteWeight", "siteCode");
    csv.writeRecord(
        RowText.distinctNames(
            Stream.concat(
                    columns.stream().map(name -> added.contains(name) ? "input_" + name : name),
                    added.stream())
                .map(FormulaGuard::cell)
                .toList()));
  }

  /// The fields that this plan adds to a row, or their names.
  private void addTo(
      List<String> fields,
      String site,
      String distance,
      String isLeftOut,
      String weight,
      String code) {
    fields.add(site);
    fields.add(distance);
    if (mayLeaveOut) {
      fields.add(isLeftOut);
    }
    if (dealer != null) {
      fields.add(weight);
    }
    if (hasCodes) {
      fields.add(code);
    }
  }

  private void write(DropFiles.Chunk chunk, CsvWriter csv) {
    Points drops = chunk.drops().places();
    if (drops.space() != plan.space()) {
      throw new BadInputException(
          chunk.file().toString(),
          "it is of space %s, but the plan is of space %s".formatted(drops.space(), plan.space()));
    }
    var fields = new ArrayList<String>();
    List<String> names = null;
    boolean inHeaderOrder = false;
    for (int drop = 0; drop < drops.size(); drop++) {
      RowText row = chunk.texts().get(drop);
      if (!row.names().equals(names)) {
        names = row.names();
        columnsSeen.addAll(names);
        writeHeaderOnce(csv);
        inHeaderOrder = names.equals(columns);
      }
      if (!lacksColumns()) {
        fields.clear();
        for (int column = 0; column < columns.size(); column++) {
          fields.add(inHeaderOrder ? row.values().get(column) : row.get(columns.get(column)));
        }
        writeWithSite(fields, chunk, drop, csv);
      }
    }
  }

  private void writeWithSite(List<String> fields, DropFiles.Chunk chunk, int drop, CsvWriter csv) {
    int partition = chunk.partitions()[drop];
    if (missing.contains(partition) || !ofPlan.includes(partition, chunk.drops(), drop)) {
      leftOut++;
      writeTrip(fields, null, "", csv);
    } else if (dealer != null) {
      writeParts(fields, dealer, chunk.drops(), drop, csv);
    } else {
      SiteFinder.Trip trip = finder.find(chunk.drops().places(), drop);
      assigned += trip == null ? 0 : 1;
      unreachable += trip == null ? 1 : 0;
      writeTrip(fields, trip, "", csv);
    }
  }

  /// Writes a row once for each site that gets some of its weight.
  private void writeParts(
      List<String> fields, AssignmentDealer from, Drops drops, int drop, CsvWriter csv) {
    Points places = drops.places();
    boolean served = false;
    for (AssignmentDealer.Part part :
        from.deal(places, drop, drops.count(drop), drops.weight(drop))) {
      int site = part.site();
      SiteFinder.Trip trip = null;
      if (site == AssignmentDealer.NO_SITE && hasCover) {
        unserved++;
      } else {
        if (site == AssignmentDealer.NO_SITE) {
          unplanned++;
          site = from.mainSite(places, drop);
        }
        trip =
            site == AssignmentDealer.NO_SITE
                ? finder.find(places, drop)
                : new SiteFinder.Trip(site, places.distance(drop, plan.sites(), site));
        served = true;
      }
      writeTrip(new ArrayList<>(fields), trip, Weights.decimal(part.weight()).toString(), csv);
    }
    assigned += served ? 1 : 0;
  }

  private void writeTrip(
      List<String> fields, SiteFinder.@Nullable Trip trip, String weight, CsvWriter csv) {
    if (trip == null) {
      addTo(fields, "", "", "true", weight, "");
    } else {
      beyondRadius += trip.distance() > plan.radius() ? 1 : 0;
      addTo(
          fields,
          ids.get(trip.site()),
          Double.toString(trip.distance()),
          "false",
          weight,
          codes.get(trip.site()));
    }
    fields.replaceAll(FormulaGuard::cell);
    csv.writeRecord(fields);
  }

  String summary() {
    return "Assigned %s%s%s%s%s%s"
        .formatted(
            PlanSummaryText.count(assigned, "row"),
            beyondRadius == 0
                ? ""
                : ", of which %,d are beyond the plan's radius%s"
                    .formatted(beyondRadius, hasCover ? "" : ", as it was not made for them"),
            leftOut == 0 ? "" : ", and left out %,d, as the plan did".formatted(leftOut),
            unreachable == 0
                ? ""
                : ". No site serves %,d more, which are off the map or cut off by road"
                    .formatted(unreachable),
            unserved == 0
                ? ""
                : ". The plan's cover gives no depot to %,d, wholly or in part".formatted(unserved),
            warningOfCapacities());
  }

  private String warningOfCapacities() {
    if (unplanned > 0) {
      return ". The plan's assignment has no room for %,d, so depots may be over their capacities"
          .formatted(unplanned);
    }
    long unservedThousandths =
        plan.details(PartialCover.Outcome.class)
            .map(cover -> cover.beyond().weight().movePointRight(3).longValue())
            .orElse(0L);
    return dealer != null && dealer.sharesRoomWithOtherRows(unservedThousandths)
        ? ". These are not all of the plan's drops. If the rest are assigned by another command, depots may be over their capacities"
        : "";
  }
}
