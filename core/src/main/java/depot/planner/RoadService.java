package depot.planner;

import static depot.planner.RoadDemand.MAX_MILLIS;

import depot.geometry.Points;
import depot.plan.Question;
import depot.plan.Siting;
import depot.roads.SnappedPlaces;
import depot.roadsearch.DriveTimes;
import depot.roadsearch.RoadZones;
import depot.search.IntList;
import depot.search.Solution;
import depot.search.cells.Openings;
import depot.search.schedule.ParallelLoop;
import depot.solver.table.ShortAssignment;
import depot.solver.table.Shortage;
import depot.solver.table.SwapAnnealer;
import depot.solver.table.TripTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/// Tells exactly how some sites serve a [RoadDemand], and adds those that a radius takes.
final class RoadService {
  private static final int ASSIGNED_ZONES_PER_SITE = 60;
  private static final int MIN_ASSIGNED_ZONES = 20_000;

  /// An assignment of so many fits in one message.
  private static final int MAX_ASSIGNED_ZONES = 300_000;

  /// Where a site may stand almost anywhere, zones end where the nearest of so many places changes.
  private static final int LANDMARKS = 500;

  private static final double REACH_GROWTH = 1.5;

  /// After so many tables that were too short, the next reaches everywhere.
  private static final int MAX_REACH_GROWTHS = 12;

  /// Sites that serve enough.
  ///
  /// @param millis their radius
  /// @param table under a capacity, that of the fixed depots and these sites to the assigned zones
  record Served(Points sites, int millis, Optional<TripTable> table) {
    Solution solution() {
      return new Solution(sites, millis / 1000.0);
    }

    /// Under a capacity.
    List<ShortAssignment.Row> rows() {
      return ShortAssignment.of(table.orElseThrow(), millis);
    }
  }

  private record Addition(Points place, long gain) {}

  private final RoadDemand on;
  private final Model model;
  private final RoadZones zones;
  private final RoadZones.Trips finder;

  RoadService(RoadDemand on, int expectedSites) {
    this.on = on;
    this.model = on.context().model();
    // A zone that two candidates share may be out of the reach of both.
    SnappedPlaces allowed = on.places().allowed();
    boolean areFew = !on.places().allowsEveryStop() && allowed.size() <= MIN_ASSIGNED_ZONES;
    int stride = areFew ? 1 : 1 + allowed.size() / LANDMARKS;
    DriveTimes.Nearest nearest =
        on.limits().isEmpty()
            ? new DriveTimes.Nearest(new int[0], new int[0])
            : on.tripsFrom(
                allowed
                    .select(
                        IntStream.iterate(0, at -> at < allowed.size(), at -> at + stride)
                            .toArray())
                    .concat(on.places().fixed()));
    int budget =
        Math.clamp(
            (long) ASSIGNED_ZONES_PER_SITE * expectedSites, MIN_ASSIGNED_ZONES, MAX_ASSIGNED_ZONES);

    zones =
        RoadZones.of(
            on.network(),
            on.demand(),
            on.limits().isEmpty() ? Integer.MAX_VALUE : budget,
            nearest.millis(),
            client ->
                nearest.sites()[client] != nearest.sites()[client - 1]
                    ? Double.POSITIVE_INFINITY
                    : 1);
    finder = zones.trips(RoadZones.Measure.FARTHEST);
  }

  RoadDemand on() {
    return on;
  }

  RoadZones zones() {
    return zones;
  }

  /// With about the least radius from some milliseconds on. Empty if they cannot serve enough.
  Optional<Served> serve(Points sites, int slack) {
    int least = on.quantile(on.trips(sites).millis());
    if (least > MAX_MILLIS || on.limits().isEmpty()) {
      return Optional.of(new Served(sites, least, Optional.empty()))
          .filter(_ -> least <= MAX_MILLIS);
    }
    if (!on.limits().get().hold(model.siting(), sites, on.allowance().needed())) {
      return Optional.empty();
    }
    int low = Math.max(least, slack);
    double wanted = low;
    for (int growths = 0; ; growths++) {
      int reach = (int) Math.min(MAX_MILLIS, growths == MAX_REACH_GROWTHS ? MAX_MILLIS : wanted);
      TableColumns columns = columnsOf(sites);
      TripTable table = tableOf(columns, reach);
      int[] all = IntStream.range(table.fixed(), table.columns()).toArray();
      int radius = SwapAnnealer.radiusOf(table, all, low, reach);
      if (radius <= reach) {
        return Optional.of(new Served(columns.placesOf(all), radius, Optional.of(table)));
      }
      if (reach == MAX_MILLIS) {
        return Optional.empty();
      }
      low = radius;
      wanted = growths == 0 ? 1.1 * wanted + 1_000 : REACH_GROWTH * wanted;
    }
  }

  private TableColumns columnsOf(Points sites) {
    var columns = new TableColumns(model, on.capacities());
    columns.addEach(sites);
    return columns;
  }

  private TripTable tableOf(TableColumns columns, int reach) {
    SnappedPlaces snapped = on.snap(columns.places());
    return columns.table(
        zones.weights(),
        on.allowance().uncovered(),
        on.context()
            .untimedScheduler()
            .compute(loop ->
                finder.from(snapped.size(), at -> snapped.select(new int[] {at}), reach, loop)));
  }

  /// Some sites, and greedy ones until they serve enough within a time. Empty if no more can be
  /// found that would help.
  Optional<Points> completed(Points given, int radius) {
    for (Points sites = given; sites.size() <= Question.MAX_SITES; ) {
      Shortage shortage = shortage(sites, radius);
      long excess = Arrays.stream(shortage.left()).sum() - on.allowance().uncovered();
      if (excess <= 0) {
        return Optional.of(sites);
      }
      Points more = additions(sites, shortage.left(), excess, radius);
      if (more.isEmpty()) {
        long[] movable =
            IntStream.range(0, zones.size())
                .mapToLong(zone -> shortage.blocked().get(zone) ? zones.weights()[zone] : 0)
                .toArray();
        more = additions(sites, movable, excess, radius);
      }
      if (more.isEmpty()) {
        break;
      }
      sites = sites.concat(more);
    }
    return Optional.empty();
  }

  private Shortage shortage(Points sites, int radius) {
    if (on.limits().isPresent()) {
      return Shortage.of(tableOf(columnsOf(sites), radius), radius);
    }
    int[] millis = on.trips(sites).millis();
    long[] left = zones.weights().clone();
    Arrays.setAll(left, client -> millis[client] > radius ? left[client] : 0);
    return new Shortage(left, new BitSet());
  }

  /// Puts a site at every zone that is still in need, the neediest first, and keeps the best.
  private Points additions(Points sites, long[] need, long wanted, int radius) {
    Optional<Openings> openings = on.capacities().map(all -> new Openings(model.siting(), all));
    openings.ifPresent(it -> it.takeFor(sites));
    Optional<Points> free =
        model.siting() instanceof Siting.Among among && openings.isPresent()
            ? on.candidateRows()
                .map(rows ->
                    among
                        .candidates()
                        .select(IntStream.of(rows).filter(openings.get()::isFree).toArray()))
            : on.candidates();
    Optional<DriveTimes.Nearest> nearest = free.map(places -> on.tripsFrom(on.snap(places)));
    var neediestLast = new IntList();
    IntStream.range(0, need.length).filter(zone -> need[zone] > 0).forEach(neediestLast::add);
    neediestLast.sortBy(zone -> (double) need[zone]);
    long[] left = need.clone();
    var found = new ArrayList<Addition>();
    RoadZones.Trips.Finder search = finder.new Finder();
    on.context()
        .untimedScheduler()
        .runAbortably(loop -> {
          for (int rank = neediestLast.size() - 1;
              rank >= 0 && found.size() <= Question.MAX_SITES;
              rank--) {
            int zone = neediestLast.get(rank);
            int client = zones.last(zone);
            int least =
                nearest.map(it -> it.millis()[client]).orElse(on.demand().legMillis()[client]);
            for (long before = Long.MAX_VALUE;
                left[zone] > 0
                    && left[zone] < before
                    && least <= radius
                    && found.size() <= Question.MAX_SITES; ) {
              before = left[zone];
              Points place =
                  free.map(all -> all.select(nearest.orElseThrow().sites()[client]))
                      .orElseGet(() -> on.places().places(new int[] {on.demand().stops()[client]}));
              addAt(place, openings, left, search, radius, loop).ifPresent(found::add);
            }
          }
        });
    found.sort(Comparator.comparingLong(Addition::gain).reversed());
    var added = new Points.Builder(model.space());
    long gained = 0;
    for (int at = 0; at < found.size() && gained < wanted; at++) {
      added.addAll(found.get(at).place);
      gained += found.get(at).gain;
    }
    return added.build();
  }

  /// Takes from what is left all that a new site at a place would serve, the nearest first.
  private Optional<Addition> addAt(
      Points place,
      Optional<Openings> openings,
      long[] left,
      RoadZones.Trips.Finder search,
      int radius,
      ParallelLoop loop) {
    loop.abortIfOver();
    Optional<Openings.Opening> opening = openings.flatMap(it -> it.at(place));
    if (openings.isPresent() && opening.isEmpty()) {
      return Optional.empty();
    }
    long room = opening.map(Openings.Opening::capacity).orElse(Long.MAX_VALUE);
    long gain = 0;
    for (long trip : search.from(on.snap(place), radius, loop)) {
      long taken = Math.min(room - gain, left[TripTable.client(trip)]);
      left[TripTable.client(trip)] -= taken;
      gain += taken;
    }
    if (gain == 0) {
      return Optional.empty();
    }
    opening.ifPresent(it -> openings.orElseThrow().take(it));
    return Optional.of(new Addition(place, gain));
  }
}
