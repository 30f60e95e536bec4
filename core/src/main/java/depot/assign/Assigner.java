package depot.assign;

import depot.geometry.Points;
import depot.plan.Assignment;
import depot.plan.ByRoad;
import depot.plan.PartialCover;
import depot.plan.Plan;
import depot.plan.Scope;
import depot.spatial.Area;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// Says which of a plan's sites serves any place, whether or not the plan had a drop there. Build
/// it once for a plan; it is safe for any number of threads.
///
/// - A place outside the plan's polygons has no site.
/// - Under a capacity, a place in a box of the [Assignment] has the site that serves most of that
///   box. With a cover too, any other place has none.
/// - Otherwise a place has the nearest site, however far. By road it has none if it is off the map,
///   or if no road joins it to a site.
public final class Assigner {
  private final Points sites;
  private final Area area;
  private final SiteFinder nearest;
  private final @Nullable AssignmentBoxes boxes;
  private final boolean servesOnlyBoxes;
  private final boolean isForReport;

  private Assigner(Plan plan, Plan measuredAs, boolean isForReport, int threads) {
    this.isForReport = isForReport;
    Scope scope = isForReport ? Scope.EVERYTHING : plan.question().scope();
    sites = plan.sites();
    area = Area.ofPlaces(plan.space(), scope.within(), scope.exclude());
    nearest =
        measuredAs
            .question()
            .rules()
            .find(ByRoad.class)
            .<SiteFinder>map(rule -> new RoadSiteFinder(sites, rule, isForReport, threads))
            .orElseGet(() -> new NearestSiteFinder(sites, plan.radius()));
    boxes =
        plan.details(Assignment.class)
            .map(it -> new AssignmentBoxes(plan, it, measuredAs, threads))
            .orElse(null);
    servesOnlyBoxes = boxes != null && plan.details(PartialCover.Outcome.class).isPresent();
  }

  /// @param plan if it is by road, with its map [attached][ByRoad#attach]
  /// @param threads for the drive times, which are all found now
  public static Assigner of(Plan plan, int threads) {
    return new Assigner(plan, plan, false, threads);
  }

  /// For a report: by the measure of another plan, with no regard to polygons, and able to find
  /// second nearest sites.
  public static Assigner measuredAs(Plan plan, Plan other, int threads) {
    return new Assigner(plan, other, true, threads);
  }

  /// The site of each place, and the distance to it.
  ///
  /// @throws IllegalArgumentException if the places are not points of the plan's space
  public Trips assign(Points places) {
    Trips trips = unserved(places);
    IntConsumer toNearest = nearest.filling(trips, places);
    for (int place = 0; place < places.size(); place++) {
      if (area.contains(places.coordinates(), places.offset(place))) {
        int site = boxes == null ? Trips.NO_SITE : boxes.mainSiteAt(places, place);
        if (boxes != null && site != Trips.NO_SITE) {
          trips.set(place, site, boxes.distance(places, place, site));
        } else if (!servesOnlyBoxes) {
          toNearest.accept(place);
        }
      }
    }
    return trips;
  }

  /// The nearest site to each place, whatever the plan's polygons and capacities.
  public Trips nearest(Points places) {
    Trips trips = unserved(places);
    IntStream.range(0, places.size()).forEach(nearest.filling(trips, places));
    return trips;
  }

  /// The same, for one that is [for a report][#measuredAs].
  ///
  /// @param secondDistances gets each place's distance to its second nearest site, or infinity
  public Trips nearest(Points places, double[] secondDistances) {
    if (!isForReport) {
      throw new IllegalStateException("only an assigner for a report finds second nearest sites");
    }
    Trips trips = unserved(places);
    Arrays.fill(secondDistances, Double.POSITIVE_INFINITY);
    IntStream.range(0, places.size()).forEach(nearest.filling(trips, secondDistances, places));
    return trips;
  }

  private Trips unserved(Points places) {
    if (places.space() != sites.space()) {
      throw new IllegalArgumentException(
          "the places are of space %s, but the plan is of space %s"
              .formatted(places.space(), sites.space()));
    }
    places.requireValid("the places");
    return Trips.unserved(places.size());
  }

  /// Those of the plan's assignment, if it has one.
  public Optional<AssignmentBoxes> boxes() {
    return Optional.ofNullable(boxes);
  }

  /// Roughly what this takes of the heap.
  public long bytes() {
    return nearest.bytes() + (boxes == null ? 0 : boxes.bytes());
  }
}
