package depot.planner;

import depot.geometry.Points;
import depot.search.cells.CellBalls;
import depot.solver.capacity.CellAssignment;
import depot.solver.table.ShortAssignment;
import depot.solver.table.TripTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/// An assignment of the same cells to the same sites, within the same chord, with about the
/// shortest trips.
///
/// @param mean to the cells' middles, as a chord
record ShortCellTrips(CellAssignment assigned, double mean) {
  static ShortCellTrips of(AssignedCut found) {
    CellAssignment given = found.assigned();
    if (given.chord() == 0) {
      return new ShortCellTrips(given, 0);
    }
    SearchContext context = found.on().context();
    var cells = new CellBalls(given.cells());
    var columns = new TableColumns(context.model(), Optional.of(found.on().limits().capacities()));
    columns.addEach(found.newSites());
    Points sites = columns.places();
    long[][] whole =
        context
            .untimedScheduler()
            .compute(
                loop -> CellTrips.trips(cells, sites, given.chord(), given.chord(), true, loop));
    int radius = CellTrips.length(given.chord(), given.chord());
    List<ShortAssignment.Row> rows =
        ShortAssignment.of(
            columns.table(
                given.cells().weights(),
                found.on().allowance().uncovered(),
                toMiddles(whole, given, cells, radius)),
            radius);
    long served = rows.stream().mapToLong(ShortAssignment.Row::weight).sum();
    if (served < given.rows().stream().mapToLong(CellAssignment.Row::weight).sum()) {
      return new ShortCellTrips(given, given.chord());
    }
    int[] kept =
        IntStream.concat(
                IntStream.range(0, context.fixed().size()),
                rows.stream().mapToInt(ShortAssignment.Row::column))
            .distinct()
            .sorted()
            .toArray();
    double total = rows.stream().mapToDouble(row -> (double) row.weight() * row.length()).sum();
    return new ShortCellTrips(
        new CellAssignment(
            given.cells(),
            sites.select(kept),
            given.chord(),
            rows.stream()
                .map(row ->
                    new CellAssignment.Row(
                        row.client(), Arrays.binarySearch(kept, row.column()), row.weight()))
                .toList()),
        total / served / radius * given.chord());
  }

  /// Adds the given rows, whose drops are within the chord even where their cell's ball is not.
  private static long[][] toMiddles(
      long[][] whole, CellAssignment given, CellBalls cells, int radius) {
    var served = new ArrayList<IntStream.Builder>();
    for (long[] trips : whole) {
      served.add(IntStream.builder());
      LongStream.of(trips).forEach(trip -> served.getLast().add(TripTable.client(trip)));
    }
    given.rows().forEach(row -> served.get(row.site()).add(row.cell()));
    var trips = new long[whole.length][];
    Arrays.setAll(
        trips,
        site -> {
          double[] vector = CellBalls.vectorOf(given.sites(), site);
          return served
              .get(site)
              .build()
              .distinct()
              .mapToLong(cell ->
                  TripTable.trip(
                      Math.min(radius, CellTrips.length(cells.chord(cell, vector), given.chord())),
                      cell))
              .sorted()
              .toArray();
        });
    return trips;
  }
}
