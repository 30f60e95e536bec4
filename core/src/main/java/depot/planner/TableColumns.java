package depot.planner;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Siting;
import depot.search.cells.CellBalls;
import depot.search.cells.Openings;
import depot.search.cells.SiteCapacities;
import depot.solver.table.TripTable;
import depot.spatial.Vectors;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/// The columns of a [TripTable]: the fixed depots, and then some allowed places. Under a capacity,
/// each row of the candidates is a column of its own.
final class TableColumns {
  /// A place that is tried beside a site is between one radius and this share of one away.
  private static final double MIN_STEP_RADII = 0.01;

  /// @param candidate its row; −1 unless candidates have capacities
  private record Column(Points place, int candidate) {}

  private final Model model;
  private final Optional<SiteCapacities> capacities;
  private final List<Column> columns = new ArrayList<>();
  private final Map<Column, Integer> indices = new HashMap<>();

  TableColumns(Model model, Optional<SiteCapacities> capacities) {
    this.model = model;
    this.capacities = capacities;
    IntStream.range(0, model.fixed().size())
        .forEach(depot -> columns.add(new Column(model.fixed().select(depot), -1)));
  }

  /// The column of each of some allowed sites, which is added if it is new. It leaves out those
  /// that their place has no room for.
  int[] of(Points sites) {
    if (capacities.isEmpty()) {
      return IntStream.range(0, sites.size())
          .map(site -> add(new Column(sites.select(site), -1)))
          .distinct()
          .toArray();
    }
    return new Openings(model.siting(), capacities.get())
        .takeFor(sites).stream()
            .mapToInt(opening -> add(new Column(opening.place(), opening.candidate())))
            .toArray();
  }

  /// Adds a column for each site that starts there, even where several share a place.
  void addEach(Points sites) {
    new Openings(model.siting(), capacities.orElseThrow())
        .takeFor(sites)
        .forEach(opening -> columns.add(new Column(opening.place(), opening.candidate())));
  }

  void addAll(Points allowed) {
    for (int at = 0; at < allowed.size(); at++) {
      Points place = allowed.select(at);
      if (capacities.isPresent() && model.siting() instanceof Siting.Among among) {
        Arrays.stream(Openings.rowsAt(among, place)).forEach(row -> add(new Column(place, row)));
      } else {
        add(new Column(place, -1));
      }
    }
  }

  /// Adds about so many: half of them beside some sites, and half at some clients.
  ///
  /// @param radius as a chord
  /// @param allowed gives allowed places near some others
  void addSample(
      int count,
      Points sites,
      double radius,
      Points clients,
      UnaryOperator<Points> allowed,
      SplittableRandom random) {
    Space space = model.space();
    int beside = sites.isEmpty() ? 0 : count / 2;
    var vectors = new double[space.components() * beside];
    for (int at = 0; at < beside; at++) {
      double[] site = CellBalls.vectorOf(sites, at % sites.size());
      double step = radius * StrictMath.pow(MIN_STEP_RADII, StrictMath.pow(random.nextDouble(), 2));
      for (int component = 0; component < space.components(); component++) {
        vectors[space.components() * at + component] =
            site[component] + step * (2 * random.nextDouble() - 1);
      }
    }
    Points near = new Vectors(space.components(), vectors).locate(space);
    Points spread =
        count - beside >= clients.size()
            ? clients
            : clients.select(random.ints(count - beside, 0, clients.size()).toArray());
    Points all = near.concat(spread);
    addAll(
        allowed.apply(
            all.select(
                IntStream.range(0, all.size())
                    .filter(at -> all.select(at).firstError().isEmpty())
                    .toArray())));
  }

  Points places() {
    return placesOf(IntStream.range(0, columns.size()).toArray());
  }

  Points placesOf(int[] some) {
    var places = new Points.Builder(model.space());
    Arrays.stream(some).forEach(column -> places.addAll(columns.get(column).place));
    return places.build();
  }

  /// @param trips for each of the [#places]
  TripTable table(long[] weights, long uncovered, long[][] trips) {
    int fixed = model.fixed().size();
    List<Column> added = columns.subList(fixed, columns.size());
    return new TripTable(
        weights,
        uncovered,
        trips,
        fixed,
        capacities
            .map(all ->
                LongStream.concat(
                        Arrays.stream(all.fixed()),
                        added.stream()
                            .mapToLong(it ->
                                it.candidate < 0 ? all.usual() : all.candidates()[it.candidate]))
                    .toArray())
            .orElse(new long[0]),
        IntStream.concat(IntStream.of(new int[fixed]), added.stream().mapToInt(this::openings))
            .toArray());
  }

  private int openings(Column column) {
    return capacities
        .map(all -> column.candidate < 0 ? Integer.MAX_VALUE : all.openings()[column.candidate])
        .orElse(1);
  }

  private int add(Column column) {
    return indices.computeIfAbsent(
        column,
        _ -> {
          columns.add(column);
          return columns.size() - 1;
        });
  }
}
