package depot.assign;

import depot.geometry.Points;
import depot.plan.Assignment;
import depot.plan.ByRoad;
import depot.plan.Plan;
import java.util.Arrays;
import java.util.stream.IntStream;

/// Finds the box of an [Assignment] that has a place, and that box's rows.
public final class AssignmentBoxes {
  private final long[] rowWeights;
  private final int[] rowSites;
  private final int[] starts;
  private final int[] mainRows;
  private final BoxFinder finder;

  /// @param withMap a plan on the same roads, if the first is by road
  AssignmentBoxes(Plan plan, Assignment assignment, Plan withMap, int threads) {
    rowWeights = assignment.weights();
    rowSites = assignment.sites();
    starts = assignment.boxStarts();
    finder =
        plan.question()
            .rules()
            .find(ByRoad.class)
            .flatMap(_ -> withMap.question().rules().find(ByRoad.class))
            .<BoxFinder>map(rule -> new RoadBoxFinder(plan, assignment, rule, threads))
            .orElseGet(() -> new BoxFinder.Straight(plan.sites(), assignment));
    mainRows = Arrays.copyOf(starts, size());
    for (int box = 0; box < size(); box++) {
      for (int row = start(box); row < end(box); row++) {
        mainRows[box] = rowWeights[row] > rowWeights[mainRows[box]] ? row : mainRows[box];
      }
    }
  }

  /// How many there are.
  public int size() {
    return starts.length - 1;
  }

  /// A box's first row.
  public int start(int box) {
    return starts[box];
  }

  /// The row after its last.
  public int end(int box) {
    return starts[box + 1];
  }

  /// What its sites serve there, in thousandths.
  public long weight(int box) {
    return Arrays.stream(rowWeights, start(box), end(box)).sum();
  }

  /// The row whose site serves most of it.
  public int mainRow(int box) {
    return mainRows[box];
  }

  /// The site of that row in the box that has a place, or [Trips#NO_SITE].
  int mainSiteAt(Points places, int place) {
    int box = boxOf(places, place);
    return box < 0 ? Trips.NO_SITE : rowSites[mainRows[box]];
  }

  /// The sites that share the box which has a place; none if there is no such box.
  public IntStream sitesAt(Points places, int place) {
    int box = boxOf(places, place);
    return box < 0 ? IntStream.empty() : Arrays.stream(rowSites, start(box), end(box));
  }

  long bytes() {
    return 12L * rowSites.length + 8L * size() + finder.bytes();
  }

  /// -1 if none has the place.
  public int boxOf(Points places, int place) {
    return finder.boxOf(places, place);
  }

  /// From a place to a site of its box, in the unit of the plan's radius.
  public double distance(Points places, int place, int site) {
    return finder.distance(places, place, site);
  }
}
