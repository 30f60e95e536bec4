package depot.cli.plans;

import depot.assign.Assigner;
import depot.assign.Trips;
import depot.cli.plans.ReportOptions.Band;
import depot.geometry.Days;
import depot.geometry.Drops;
import depot.geometry.Points;
import depot.plan.Assignment;
import depot.plan.PartialCover;
import depot.plan.Plan;
import depot.planner.DailyCapacities;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntToDoubleFunction;
import org.jspecify.annotations.Nullable;

/// Adds up the trips to one plan's sites, from any number of threads. Drops go where `depot assign`
/// sends them: by the plan's [Assignment] if it has one, and otherwise to the nearest site.
final class TripSurvey {
  private final int sites;
  private final Assigner assigner;
  private final @Nullable BoxTrips boxes;
  private final boolean hasCover;
  private final boolean countsDays;
  private final double[] bands;
  private final Districts districts;
  private final Map<Thread, TripTotals> byThread = new ConcurrentHashMap<>();

  TripSurvey(Plan plan, Assigner assigner, List<Band> bands, Districts districts) {
    sites = plan.sites().size();
    this.assigner = assigner;
    this.bands = bands.stream().mapToDouble(Band::distance).toArray();
    this.districts = districts;
    boxes =
        plan.details(Assignment.class)
            .map(it -> new BoxTrips(it, assigner.boxes().orElseThrow(), this.bands))
            .orElse(null);
    hasCover = plan.details(PartialCover.Outcome.class).isPresent();
    countsDays = DailyCapacities.areIn(plan.question());
  }

  void add(Drops rows, int[] inScope) {
    TripTotals own = byThread.computeIfAbsent(Thread.currentThread(), _ -> empty());
    Points places = rows.places().select(inScope);
    var seconds = new double[inScope.length];
    Trips nearest = assigner.nearest(places, seconds);
    Trips trips = boxes == null ? nearest : assigner.assign(places);
    for (int index = 0; index < inScope.length; index++) {
      int place = index;
      long weight = rows.weight(inScope[place]);
      int day = countsDays ? rows.day(inScope[place]) : Days.NONE;
      int district = districts.of(places, place);
      IntToDoubleFunction second =
          site -> site == nearest.sites()[place] ? seconds[place] : nearest.distances()[place];
      own.addDrops(rows.count(inScope[place]));
      if (boxes != null && boxes.add(places, place, weight, day, district, second)) {
        continue;
      }
      int site = trips.sites()[place];
      if (site == Trips.NO_SITE) {
        own.ofDistrict(district).addUnserved(weight);
      } else {
        double distance = trips.distances()[place];
        own.ofSite(site).addTrip(weight, distance, seconds[place], bands);
        own.ofDistrict(district).addTrip(weight, distance, seconds[place], bands);
        own.ofSite(site).days().add(day, weight);
        own.addUnplanned(boxes == null ? 0 : weight);
      }
    }
  }

  /// After the last drop.
  TripTotals totals() {
    TripTotals all = empty();
    byThread.values().forEach(all::add);
    if (boxes != null) {
      boxes.addTo(all, hasCover);
    }
    return all;
  }

  private TripTotals empty() {
    return new TripTotals(sites, districts, bands.length);
  }
}
