package depot.planner;

import depot.cut.Cut;
import depot.geometry.Points;
import depot.plan.Siting;
import depot.search.CandidateIndex;
import depot.search.IntList;
import depot.search.cells.Allowance;
import depot.search.cells.CellBalls;
import depot.search.cells.CellRefiner;
import depot.search.cells.SiteCapacities;
import depot.search.schedule.ParallelLoop;
import depot.solver.table.TripTable;
import depot.spatial.CellBoxes;
import depot.spatial.KdTree;
import depot.spatial.NearestNeighbourIndex;
import depot.spatial.Vectors;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/// Tables of straight trips to counted cells.
///
/// Where next to nothing may be left out, one hole spoils a plan. A column then has a trip only to
/// the cells that it reaches wholly, and a cell that the start serves in no such way is *pinned*:
/// it is a client for each site of the start that touches it, with a trip from there.
final class CellTrips implements TripSource {
  /// The length of the radius in a table.
  private static final int RADIUS_LENGTH = 1 << 24;

  /// Chords that are equal but for rounding count as a tie. The audit decides.
  private static final double TIE = 1 - 1e-12;

  private static final int CELLS_PER_SITE = 100;
  private static final int MIN_CELLS = 6_000;

  private static final int MAX_CELLS = 300_000;
  private static final int COLUMNS_PER_SITE = 100;
  private static final int MIN_COLUMNS = 6_000;
  private static final double GROWTH_ALONG_RIMS = 1.5;

  /// Cells are pinned unless this share of one site's weight may be left out.
  private static final double MIN_SHARE_FOR_ROUGH_TABLES = 0.01;

  private final SearchContext context;
  private final Cut cut;
  private final Optional<SiteCapacities> capacities;
  private @Nullable CountedDrops drops;
  private @Nullable CellBalls cells;
  private @Nullable CellBoxes assigned;

  private CellTrips(SearchContext context, Cut cut, Optional<SiteCapacities> capacities) {
    this.context = context;
    this.cut = cut;
    this.capacities = capacities;
  }

  /// Under a capacity. The cells of an assignment are fine just where a column must reach them
  /// wholly, so they serve unless others are single places.
  static TripSource of(AssignedCut found) {
    CapacityCells on = found.on();
    var trips = new CellTrips(on.context(), on.cut(), Optional.of(on.limits().capacities()));
    trips.drops = on.drops();
    trips.assigned = found.assigned().cells();
    return trips;
  }

  /// Empty in three and four dimensions.
  static Optional<TripSource> of(SearchContext context, Cut cut) {
    return context.space().axes() == 2
        ? Optional.of(new CellTrips(context, cut, Optional.empty()))
        : Optional.empty();
  }

  /// A length in a table whose radius is a chord, rounded up.
  static int length(double chord, double radius) {
    return chord == 0 ? 0 : (int) Math.ceil(TIE * chord / radius * RADIUS_LENGTH);
  }

  @Override
  public Table table(Request request, ParallelLoop loop) {
    int sites = Math.max(1, request.start().size() + context.fixed().size());
    double radius = context.space().toChord(request.radius());
    CellBalls on = cells == null ? firstCells(sites, radius) : cells;
    cells = on;
    Allowance allowance = drops().allowance(context.model());
    boolean arePlaces = arePlaces(on);
    boolean pins =
        !arePlaces
            && capacities.isEmpty()
            && request.isServed()
            && allowance.uncovered() < MIN_SHARE_FOR_ROUGH_TABLES * allowance.total() / sites;
    double reach = radius * (arePlaces || pins ? 1 : Request.ROUGH_REACH);

    var columns = new TableColumns(context.model(), capacities);
    var _ = columns.of(request.start());
    request.others().forEach(columns::of);
    long affordable = request.maxTrips() / cellsInABall(on, request.start(), reach);
    int count = (int) Math.min(affordable, Math.max(MIN_COLUMNS, (long) COLUMNS_PER_SITE * sites));
    Optional<Points> listed = listed(on);
    boolean hasAll = listed.filter(all -> all.size() <= Request.EXCESS_FOR_ALL * count).isPresent();
    if (hasAll) {
      columns.addAll(listed.orElseThrow());
    } else {
      columns.addSample(
          count, request.start(), radius, on.middles(), nearestOf(listed), loop.random());
    }
    TripTable trips =
        pins
            ? pinned(on, columns, request.start(), radius, loop)
            : columns.table(
                on.boxes().weights(),
                allowance.uncovered(),
                trips(
                    on,
                    columns.places(),
                    reach,
                    radius,
                    capacities.isPresent() || allowance.uncovered() == 0,
                    loop));
    return new Table(
        trips,
        columns,
        distance -> length(context.space().toChord(distance), radius),
        length(reach, radius),
        arePlaces && hasAll
            ? Accuracy.COMPLETE
            : arePlaces || pins ? Accuracy.SAFE : Accuracy.ROUGH);
  }

  @Override
  public void learn(Points sites, double radius, ParallelLoop loop) {
    if (cells != null && cells.size() < maxCells()) {
      cells =
          drops()
              .refiner()
              .alongRims(
                  cells,
                  context.fixed().concat(sites),
                  context.space().toChord(radius),
                  drops().allowance(context.model()).stake(),
                  GROWTH_ALONG_RIMS,
                  loop);
    }
  }

  private CountedDrops drops() {
    if (drops == null) {
      drops = CountedDrops.forSearch(context, cut);
    }
    return drops;
  }

  private int maxCells() {
    return Math.min(MAX_CELLS, context.planner().maxCells() / 2);
  }

  private CellBalls firstCells(int sites, double radius) {
    int budget = Math.min(Math.max(MIN_CELLS, CELLS_PER_SITE * sites), maxCells());
    if (assigned != null && (budget > MIN_CELLS || assigned.size() > MIN_CELLS)) {
      return new CellBalls(assigned);
    }
    CellRefiner refiner = drops().refiner();
    double stake = drops().allowance(context.model()).stake();
    CellBalls even = refiner.evenly(drops().coarsest(), stake, sites, budget * 2 / 3);
    CellBalls spread = refiner.bySpread(even, Double.MAX_VALUE, budget);
    return assigned != null && !arePlaces(spread)
        ? new CellBalls(assigned)
        : refiner.fewEnoughFor(spread, sites, radius, stake);
  }

  private static boolean arePlaces(CellBalls some) {
    return IntStream.range(0, some.size()).allMatch(cell -> some.reach(cell) == 0);
  }

  /// The allowed places, unless those are all.
  private Optional<Points> listed(CellBalls on) {
    return switch (context.model().siting()) {
      case Siting.Anywhere _ -> Optional.empty();
      case Siting.AtDrops _ -> Optional.of(drops().refiner().shrink(on, _ -> 1).lows());
      case Siting.Among among -> Optional.of(among.candidates());
    };
  }

  private UnaryOperator<Points> nearestOf(Optional<Points> listed) {
    if (context.model().siting() instanceof Siting.Among among) {
      return new CandidateIndex(among)::nearestTo;
    }
    return places ->
        listed
            .map(all -> {
              var index = new NearestNeighbourIndex(all);
              return all.select(
                  IntStream.range(0, places.size()).map(at -> index.to(places, at)).toArray());
            })
            .orElse(places);
  }

  /// The mean, around the sites and around some cells.
  private static long cellsInABall(CellBalls on, Points sites, double chord) {
    var near = new IntList();
    long found = 0;
    int balls = 0;
    for (Points centres : new Points[] {sites, on.middles()}) {
      for (int at = 0; at < centres.size(); at += 1 + centres.size() / 32, balls++) {
        on.near(CellBalls.vectorOf(centres, at), chord, 0, near);
        found += near.size();
      }
    }
    return 1 + found / balls;
  }

  /// @param wholly whether a trip goes to the far side of its cell, and not to its middle
  static long[][] trips(
      CellBalls on, Points places, double reach, double radius, boolean wholly, ParallelLoop loop) {
    var trips = new long[places.size()][];
    int longest = length(reach, radius);
    loop.forEach(
        places.size(),
        IntList::new,
        (near, column) -> {
          double[] site = CellBalls.vectorOf(places, column);
          on.near(site, reach / TIE, 0, near);
          var own = new long[near.size()];
          int size = 0;
          for (int at = 0; at < near.size(); at++) {
            int cell = near.get(at);
            int length = length(on.chord(cell, site) + (wholly ? on.reach(cell) : 0), radius);
            if (length <= longest) {
              own[size++] = TripTable.trip(length, cell);
            }
          }
          trips[column] = Arrays.copyOf(own, size);
          Arrays.sort(trips[column]);
          loop.countWork(200 + 80L * near.size());
        });
    return trips;
  }

  /// A cell that no site of the start touches stays left out, and weighs nothing.
  private TripTable pinned(
      CellBalls on, TableColumns columns, Points start, double radius, ParallelLoop loop) {
    Points places = columns.places();
    int[] standing =
        IntStream.concat(
                IntStream.range(0, context.fixed().size()), IntStream.of(columns.of(start)))
            .toArray();
    var tree = new KdTree(Vectors.of(places.select(standing)));
    double[] chords = on.chordsTo(places.select(standing), loop);
    var pinnedTo = new int[on.size()][];
    var firstClients = new int[on.size() + 1];
    LongStream.Builder weights = LongStream.builder();
    var pins = new IntList[places.size()];
    Arrays.setAll(pins, _ -> new IntList());
    for (int cell = 0; cell < on.size(); cell++) {
      IntStream.Builder touching = IntStream.builder();
      boolean isWhole = length(chords[cell] + on.reach(cell), radius) <= RADIUS_LENGTH;
      if (!isWhole) {
        tree.within(on.centre(cell), 0, radius + on.reach(cell), touching);
      }
      pinnedTo[cell] = touching.build().toArray();
      int clients = isWhole ? 1 : pinnedTo[cell].length;
      for (int copy = 0; copy < clients; copy++) {
        weights.add(Math.ceilDiv(on.weight(cell), clients));
        if (!isWhole) {
          pins[standing[pinnedTo[cell][copy]]].add(firstClients[cell] + copy);
        }
      }
      firstClients[cell + 1] = firstClients[cell] + clients;
    }
    long[][] trips = trips(on, places, radius, radius, true, loop);
    loop.forEach(
        trips.length,
        column -> {
          LongStream.Builder own = LongStream.builder();
          for (long trip : trips[column]) {
            int cell = TripTable.client(trip);
            for (int client = firstClients[cell]; client < firstClients[cell + 1]; client++) {
              own.add(TripTable.trip(TripTable.length(trip), client));
            }
          }
          IntStream.of(pins[column].toArray())
              .forEach(client -> own.add(TripTable.trip(RADIUS_LENGTH, client)));
          trips[column] = own.build().sorted().toArray();
          loop.countWork(20L * trips[column].length);
        });
    return columns.table(weights.build().toArray(), 0, trips);
  }
}
