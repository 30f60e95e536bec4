package depot.solver.capacity;

import depot.geometry.Points;
import depot.search.cells.CellBalls;
import depot.search.cells.Openings;
import depot.solver.capacity.CellFlow.Arc;
import depot.solver.capacity.CellFlow.Cell;
import depot.solver.capacity.CellFlow.Station;
import depot.spatial.CellBoxes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/// The fixed depots and the new sites of a [CellFlow], which knows those at one place as one
/// station.
final class Depots {
  private final CapacityProblem problem;
  private final Map<Points, Station> stations = new LinkedHashMap<>();
  private final Openings openings;
  private final Points.Builder sites;
  private final List<Long> capacities = new ArrayList<>();

  /// @param newSites any that a candidate has no room for go to the nearest other
  Depots(CapacityProblem problem, Points newSites) {
    this.openings = problem.openings();
    this.problem = problem;
    this.sites = new Points.Builder(problem.space());
    for (int depot = 0; depot < problem.fixed().size(); depot++) {
      add(problem.fixed().select(depot), problem.capacities().fixed()[depot]);
    }
    openings.takeFor(newSites).forEach(opening -> add(opening.place(), opening.capacity()));
  }

  /// What is left for further sites. Take from it only by [#open].
  Openings openings() {
    return openings;
  }

  void open(Openings.Opening opening) {
    openings.take(opening);
    add(opening.place(), opening.capacity());
  }

  Station stationAt(Points place) {
    return stations.computeIfAbsent(place, _ -> new Station(CellBalls.vectorOf(place, 0)));
  }

  Collection<Station> stations() {
    return stations.values();
  }

  int newSites() {
    return sites.size() - problem.fixed().size();
  }

  /// Fills a station's depots one after another, and leaves out the new sites that get nothing.
  CellAssignment assignment(List<Cell> cells, double chord) {
    long[] room = capacities.stream().mapToLong(capacity -> capacity).toArray();
    var filled = new int[room.length];
    var boxes = new CellBoxes.Builder(problem.space());
    var rows = new ArrayList<CellAssignment.Row>();
    for (int index = 0; index < cells.size(); index++) {
      Cell cell = cells.get(index);
      boxes.add(cell.source.boxes(), cell.index, index);
      for (Arc arc : cell.arcs) {
        int first = arc.station.depots.get(0);
        for (long left = arc.flow; left > 0; ) {
          int depot = arc.station.depots.get(filled[first]);
          long part = Math.min(left, room[depot]);
          rows.add(new CellAssignment.Row(index, depot, part));
          left -= part;
          room[depot] -= part;
          filled[first] += room[depot] == 0 ? 1 : 0;
        }
      }
    }
    int[] kept =
        IntStream.range(0, room.length)
            .filter(depot -> depot < problem.fixed().size() || room[depot] < capacities.get(depot))
            .toArray();
    rows.replaceAll(row ->
        new CellAssignment.Row(row.cell(), Arrays.binarySearch(kept, row.site()), row.weight()));
    return new CellAssignment(boxes.build(), sites.build().select(kept), chord, rows);
  }

  /// No station can use more room than all the drops weigh, so the sum does not overflow.
  private void add(Points place, long capacity) {
    Station station = stationAt(place);
    station.depots.add(sites.size());
    station.left = Math.min(station.left + capacity, problem.allowance().total());
    sites.addAll(place);
    capacities.add(capacity);
  }
}
