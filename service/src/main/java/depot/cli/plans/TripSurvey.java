package depot.cli.plans;

import depot.geometry.Drops;
import depot.plan.Assignment;
import depot.plan.PartialCover;
import depot.plan.Plan;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/// Adds up the trips to one plan's sites, from any number of threads. Drops go where `depot assign`
/// sends them: by the plan's [Assignment] if it has one, and otherwise to the nearest site.
final class TripSurvey {
  private final int sites;
  private final SiteFinder finder;
  private final @Nullable BoxTrips boxes;
  private final boolean hasCover;
  private final double[] bands;
  private final Map<Thread, TripTotals> byThread = new ConcurrentHashMap<>();

  TripSurvey(Plan plan, SiteFinder finder, double[] bands) {
    sites = plan.sites().size();
    this.finder = finder;
    this.bands = bands;
    boxes =
        plan.details(Assignment.class)
            .map(assignment -> new BoxTrips(assignment, plan.sites(), bands))
            .orElse(null);
    hasCover = plan.details(PartialCover.Outcome.class).isPresent();
  }

  void add(Drops rows, int[] inScope) {
    TripTotals own =
        byThread.computeIfAbsent(Thread.currentThread(), _ -> new TripTotals(sites, bands));
    for (int row : inScope) {
      long weight = rows.weight(row);
      own.addDrops(rows.count(row), weight);
      if (boxes == null) {
        own.add(finder.find(rows.places(), row), weight);
      } else if (!boxes.add(rows.places(), row, weight)) {
        own.add(hasCover ? null : finder.find(rows.places(), row), weight);
        own.addUnplanned(hasCover ? 0 : weight);
      }
    }
  }

  /// After the last drop.
  TripTotals totals() {
    var all = new TripTotals(sites, bands);
    byThread.values().forEach(all::add);
    if (boxes != null) {
      boxes.addTo(all, hasCover);
    }
    return all;
  }
}
