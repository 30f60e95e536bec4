package depot.cli.plans;

import de.siegmar.fastcsv.writer.CsvWriter;
import depot.cli.common.PlanSummaryText;
import depot.files.DropFiles;
import depot.formats.BadInputException;
import depot.formats.RowText;
import depot.geometry.Points;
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

/// The output of `depot assign`. It takes the chunks one at a time, in order.
final class AssignedRows {
  private final Plan plan;
  private final PlanScope scope;
  private final Set<Integer> missing;
  private final List<String> ids;
  private final List<String> codes;
  private final Set<String> columnsSeen;
  private final SiteFinder finder;
  private final boolean mayLeaveOut;
  private final boolean hasCodes;

  /// Those of the header; empty until that is written.
  private List<String> columns = List.of();

  private boolean hasHeader;
  private long assigned;
  private long beyondRadius;
  private long leftOut;
  private long unreachable;

  AssignedRows(Plan plan, SiteFinder finder, List<String> knownColumns) {
    this.plan = plan;
    this.columnsSeen = new LinkedHashSet<>(knownColumns);
    this.scope = PlanScope.of(plan);
    this.missing = Set.copyOf(plan.missing());
    this.ids = plan.labels().stream().map(label -> Long.toString(label.id())).toList();
    this.codes = plan.labels().stream().map(SiteLabel::code).toList();
    this.finder = finder;
    this.mayLeaveOut =
        !scope.scope().equals(Scope.EVERYTHING)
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
    addTo(added, "site", "distance", "leftOut", "siteCode");
    csv.writeRecord(
        RowText.distinctNames(
            Stream.concat(
                    columns.stream().map(name -> added.contains(name) ? "input_" + name : name),
                    added.stream())
                .toList()));
  }

  /// The fields that this plan adds to a row, or their names.
  private void addTo(
      List<String> fields, String site, String distance, String isLeftOut, String code) {
    fields.add(site);
    fields.add(distance);
    if (mayLeaveOut) {
      fields.add(isLeftOut);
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
        addSite(fields, chunk, drop);
        csv.writeRecord(fields);
      }
    }
  }

  private void addSite(List<String> fields, DropFiles.Chunk chunk, int drop) {
    int partition = chunk.partitions()[drop];
    if (missing.contains(partition) || !scope.includes(partition, chunk.drops(), drop)) {
      leftOut++;
      addTo(fields, "", "", "true", "");
    } else if (finder.find(chunk.drops().places(), drop)
        instanceof SiteFinder.Trip(int site, double distance)) {
      assigned++;
      beyondRadius += distance > plan.radius() ? 1 : 0;
      addTo(fields, ids.get(site), Double.toString(distance), "false", codes.get(site));
    } else {
      unreachable++;
      addTo(fields, "", "", "true", "");
    }
  }

  String summary() {
    return "Assigned %s%s%s%s"
        .formatted(
            PlanSummaryText.count(assigned, "row"),
            beyondRadius == 0
                ? ""
                : ", of which %,d are beyond the plan's radius%s"
                    .formatted(
                        beyondRadius,
                        plan.details(PartialCover.Outcome.class).isPresent()
                            ? ""
                            : ", as it was not made for them"),
            leftOut == 0 ? "" : ", and left out %,d, as the plan did".formatted(leftOut),
            unreachable == 0
                ? ""
                : ". No site serves %,d more, which are off the map or cut off by road"
                    .formatted(unreachable));
  }
}
