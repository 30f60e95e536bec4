package depot.planner;

import depot.geometry.Points;
import depot.plan.ByRoad;
import depot.roads.SnappedPlaces;
import depot.roadsearch.DriveTimes;
import depot.roadsearch.RoadZones;
import depot.search.schedule.ParallelLoop;
import depot.solver.table.TripTable;
import depot.spatial.NearestNeighbourIndex;
import java.util.BitSet;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/// Tables of drive times to [RoadZones], in milliseconds.
final class RoadTrips implements TripSource {
  private static final int ZONES_PER_SITE = 100;
  private static final int MIN_ZONES = 4_000;

  /// Each step of a search under a capacity is a flow.
  private static final double ZONE_SHARE_WITH_CAPACITY = 0.4;

  private static final int MAX_ZONES = 300_000;
  private static final double GROWTH_AFTER_A_MISS = 1.5;
  private static final int COLUMNS_PER_SITE = 100;
  private static final int MIN_COLUMNS = 6_000;
  private static final int MIN_COLUMNS_PER_SITE = 3;

  /// Zones beside a site are this many times as large as those at the radius.
  private static final double MAX_COARSENESS = 8;

  /// A zone is wide if its shortest trip is over this share of the radius.
  private static final double WIDE_RADII = 0.6;

  private static final double WIDE_FINENESS = 8;

  private final RoadDemand on;
  private final Optional<Points> candidates;
  private final UnaryOperator<Points> allowed;

  /// The clients of zones that no column of an earlier table was near.
  private final BitSet wide = new BitSet();

  private double growth = 1;

  RoadTrips(RoadDemand on) {
    this.on = on;
    candidates = on.candidates();
    allowed = candidates.map(RoadTrips::nearestOf).orElse(on::atStops);
  }

  static UnaryOperator<Points> nearestOf(Points all) {
    var index = new NearestNeighbourIndex(all);
    return places ->
        all.select(
            IntStream.range(0, all.isEmpty() ? 0 : places.size())
                .map(at -> index.to(places, at))
                .toArray());
  }

  /// How much smaller than others the zone of a client should be, given its trip.
  static double fineness(int millis, int radius) {
    return 1
        + (MAX_COARSENESS - 1) * StrictMath.pow(Math.min(1, (millis + 1.0) / (radius + 1.0)), 2);
  }

  @Override
  public Table table(Request request, ParallelLoop loop) {
    int sites = Math.max(1, request.start().size() + on.places().fixed().size());
    int radius = RoadDemand.millisWithin(request.radius());
    // One hole spoils such a plan, so a column must reach all of a zone, as one site does now.
    boolean servesAll = on.allowance().uncovered() == 0 && on.limits().isEmpty();
    DriveTimes.Nearest trips = on.trips(request.start());
    double budget =
        Math.max(MIN_ZONES, ZONES_PER_SITE * sites)
            * growth
            * (on.limits().isEmpty() ? 1 : ZONE_SHARE_WITH_CAPACITY);
    RoadZones zones =
        RoadZones.of(
            on.network(),
            on.demand(),
            (int) Math.min(budget, MAX_ZONES),
            trips.millis(),
            client ->
                on.allowance().uncovered() == 0
                        && trips.sites()[client] != trips.sites()[client - 1]
                    ? Double.POSITIVE_INFINITY
                    : fineness(trips.millis()[client], radius)
                        * (wide.get(client) ? WIDE_FINENESS : 1));
    loop.countWork(100L * on.demand().size());
    boolean isSafe = servesAll || zones.areExact();
    int reach = (int) Math.min(RoadDemand.MAX_MILLIS, radius * (isSafe ? 1 : Request.ROUGH_REACH));
    RoadZones.Trips finder =
        zones.trips(
            isSafe || on.allowance().uncovered() == 0
                ? RoadZones.Measure.FARTHEST
                : RoadZones.Measure.MIDDLE);

    var columns = new TableColumns(on.context().model(), on.capacities());
    var _ = columns.of(request.start());
    request.others().forEach(columns::of);
    Points middles =
        on.demand()
            .farthest()
            .select(IntStream.range(0, zones.size()).map(zones::middle).toArray());
    long affordable =
        request.maxTrips()
            / finder.costPerColumn(
                on.snap(request.start().isEmpty() ? middles : request.start()), reach, loop);
    int count =
        (int)
            Math.clamp(
                affordable,
                (long) MIN_COLUMNS_PER_SITE * sites,
                Math.max(MIN_COLUMNS, (long) COLUMNS_PER_SITE * sites));
    boolean hasAll =
        candidates.map(Points::size).orElse(on.places().allowed().size())
            <= (candidates.isPresent() ? Request.EXCESS_FOR_ALL : 1) * count;
    if (hasAll) {
      columns.addAll(candidates.orElseGet(() -> on.places().places(on.places().allowed().stops())));
    } else {
      double chord = ByRoad.STRAIGHT_METRES_PER_SECOND * request.radius();
      columns.addSample(count, request.start(), chord, middles, allowed, loop.random());
    }
    SnappedPlaces snapped = on.snap(columns.places());
    long[][] found =
        finder.from(snapped.size(), column -> snapped.select(new int[] {column}), reach, loop);
    if (on.allowance().uncovered() == 0 && !zones.areExact()) {
      markWide(zones, found, (int) (WIDE_RADII * radius));
    }
    return new Table(
        columns.table(zones.weights(), on.allowance().uncovered(), found),
        columns,
        RoadDemand::millisWithin,
        reach,
        zones.areExact() && hasAll ? Accuracy.COMPLETE : isSafe ? Accuracy.SAFE : Accuracy.ROUGH);
  }

  private void markWide(RoadZones zones, long[][] trips, int near) {
    var isNear = new BitSet();
    for (long[] own : trips) {
      for (int rank = 0; rank < own.length && TripTable.length(own[rank]) <= near; rank++) {
        isNear.set(TripTable.client(own[rank]));
      }
    }
    for (int zone = isNear.nextClearBit(0);
        zone < zones.size();
        zone = isNear.nextClearBit(zone + 1)) {
      wide.set(zones.first(zone), zones.last(zone) + 1);
    }
  }

  @Override
  public void learn(Points sites, double radius, ParallelLoop loop) {
    growth *= GROWTH_AFTER_A_MISS;
  }
}
