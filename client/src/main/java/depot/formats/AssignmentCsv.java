package depot.formats;

import static depot.formats.BadInputException.quote;

import depot.geometry.Points;
import depot.geometry.Weights;
import depot.plan.Assignment;
import depot.plan.Plan;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;

/// `assignment.csv` has a box's least corner and its greatest, such as `lat,lon,latMax,lonMax`,
/// then the id of a `site`, and the `weight` that it serves there.
public final class AssignmentCsv {
  static final String LAST_COLUMNS = "Max,site,weight";

  private AssignmentCsv() {}

  /// Empty if the plan has no assignment.
  public static Optional<byte[]> write(Plan plan) {
    List<String> axes = plan.space().axisNames();
    return plan.details(Assignment.class)
        .map(rows ->
            DropCsv.write(
                rows.lows(),
                ",%sMax,%s%s".formatted(axes.get(0), axes.get(1), LAST_COLUMNS),
                (row, index) ->
                    PlanTable.appendCorner(row, rows.highs(), index)
                        .append(',')
                        .append(plan.labels().get(rows.sites()[index]).id())
                        .append(',')
                        .append(Weights.decimal(rows.weights()[index]))));
  }

  static Assignment read(Plan plan, Function<String, byte[]> files) {
    var siteById = new HashMap<String, Integer>();
    plan.labels().forEach(label -> siteById.put(Long.toString(label.id()), siteById.size()));
    var table = new PlanTable(PlanFiles.ASSIGNMENT, files, plan.space());
    IntStream.Builder sites = IntStream.builder();
    Points lows =
        table.read(
            "site",
            text -> {
              Integer site = siteById.get(text.strip());
              if (site == null) {
                throw new NumberFormatException(
                    "site %s is not the id of a site of the plan".formatted(quote(text)));
              }
              sites.add(site);
            });
    return new Assignment(
        lows, table.highs(), sites.build().toArray(), table.thousandths("weight"));
  }
}
