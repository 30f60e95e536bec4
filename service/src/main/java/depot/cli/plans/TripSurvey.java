package depot.cli.plans;

import depot.assign.Assigner;
import depot.assign.Trips;
import depot.geometry.Drops;
import depot.geometry.Points;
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
  private final Assigner assigner;
  private final @Nullable BoxTrips boxes;
  private final boolean hasCover;
  private final double[] bands;
  private final Map<Thread, TripTotals> byThread = new ConcurrentHashMap<>();

  TripSurvey(Plan plan, Assigner assigner, double[] bands) {
    sites = plan.sites().size();
    this.assigner = assigner;
    this.bands = bands;
    boxes =
        plan.details(Assignment.class)
            .map(assignment ->
                new BoxTrips(assignment, assigner.boxes().orElseThrow(), plan.sites(), bands))
            .orElse(null);
    hasCover = plan.details(PartialCover.Outcome.class).isPresent();
  }

  void add(Drops rows, int[] inScope) {
    TripTotals own =
        byThread.computeIfAbsent(Thread.currentThread(), _ -> new TripTotals(sites, bands));
    Points places = rows.places().select(inScope);
    Trips trips = assigner.assign(places);
    for (int place = 0; place < inScope.length; place++) {
      long weight = rows.weight(inScope[place]);
      own.addDrops(rows.count(inScope[place]), weight);
      if (boxes == null || !boxes.add(places, place, weight)) {
        own.add(trips.sites()[place], trips.distances()[place], weight);
        own.addUnplanned(boxes == null || hasCover ? 0 : weight);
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
