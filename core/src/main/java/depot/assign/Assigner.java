package depot.assign;

import depot.geometry.Points;
import depot.plan.Assignment;
import depot.plan.ByRoad;
import depot.plan.PartialCover;
import depot.plan.Plan;
import java.util.Optional;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/// Says which of a plan's sites serves any place, whether or not the plan had a drop there. Build
/// it once for a plan; it is safe for any number of threads.
///
/// - Under a capacity, a place in a box of the [Assignment] has the site that serves most of that
///   box. With a cover too, any other place has none.
/// - Otherwise a place has the nearest site, however far. By road it has none if it is off the map,
///   or if no road joins it to a site.
public final class Assigner {
  private final Points sites;
  private final SiteFinder nearest;
  private final @Nullable AssignmentBoxes boxes;
  private final boolean servesOnlyBoxes;

  private Assigner(Plan plan, Plan measuredAs, int threads) {
    sites = plan.sites();
    nearest =
        measuredAs
            .question()
            .rules()
            .find(ByRoad.class)
            .<SiteFinder>map(rule -> new RoadSiteFinder(sites, rule, threads))
            .orElseGet(() -> new NearestSiteFinder(sites, plan.radius()));
    boxes = plan.details(Assignment.class).map(AssignmentBoxes::new).orElse(null);
    servesOnlyBoxes = boxes != null && plan.details(PartialCover.Outcome.class).isPresent();
  }

  /// @param plan if it is by road, with its map [attached][ByRoad#attach]
  /// @param threads for the drive times, which are all found now
  public static Assigner of(Plan plan, int threads) {
    return new Assigner(plan, plan, threads);
  }

  /// The same by the measure of another plan.
  public static Assigner measuredAs(Plan plan, Plan other, int threads) {
    return new Assigner(plan, other, threads);
  }

  /// The site of each place, and the distance to it.
  ///
  /// @throws IllegalArgumentException if the places are not points of the plan's space
  public Trips assign(Points places) {
    if (places.space() != sites.space()) {
      throw new IllegalArgumentException(
          "the places are of space %s, but the plan is of space %s"
              .formatted(places.space(), sites.space()));
    }
    places.requireValid("the places");
    Trips trips = Trips.unserved(places.size());
    IntConsumer toNearest = nearest.filling(trips, places);
    for (int place = 0; place < places.size(); place++) {
      int site = boxes == null ? Trips.NO_SITE : boxes.mainSiteAt(places, place);
      if (site != Trips.NO_SITE) {
        trips.set(place, site, places.distance(place, sites, site));
      } else if (!servesOnlyBoxes) {
        toNearest.accept(place);
      }
    }
    return trips;
  }

  /// Those of the plan's assignment, if it has one.
  public Optional<AssignmentBoxes> boxes() {
    return Optional.ofNullable(boxes);
  }
}
