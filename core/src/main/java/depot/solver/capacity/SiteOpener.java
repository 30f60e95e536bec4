package depot.solver.capacity;

import depot.geometry.Points;
import depot.search.cells.CellBalls;
import depot.search.cells.Openings.Opening;
import depot.solver.capacity.CellFlow.Cell;
import depot.solver.capacity.CellFlow.Station;
import depot.spatial.KdTree;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.stream.IntStream;

/// Opens sites for a [Blockage], greedily, at the cells with the most unserved weight.
final class SiteOpener {
  /// @param cell its position among the blocked ones
  private record Choice(int cell, int cluster, long unserved) {}

  private final CapacityProblem problem;
  private final CellFlow flow;
  private final Depots depots;
  private final Blockage blockage;
  private final double chord;
  private final List<Blockage.Cluster> clusters;

  SiteOpener(
      CapacityProblem problem, CellFlow flow, Depots depots, Blockage blockage, double chord) {
    this.problem = problem;
    this.flow = flow;
    this.depots = depots;
    this.blockage = blockage;
    this.chord = chord;
    clusters =
        blockage.clusters().stream()
            .sorted(Comparator.comparingLong(Blockage.Cluster::unserved).reversed())
            .toList();
  }

  /// An estimate of the sites that it takes to serve a further weight.
  long sitesNeeded(long weight) {
    long sites = 0;
    long left = weight;
    for (int cluster = 0; left > 0; cluster++) {
      long served = Math.min(left, clusters.get(cluster).unserved());
      sites += Math.ceilDiv(served, problem.capacities().greatest());
      left -= served;
    }
    return sites;
  }

  /// Gives no cluster more capacity than it lacks, since the flow may pass the rest on. Says
  /// whether it opened any.
  boolean open(int maxSites) {
    long[] lacking = clusters.stream().mapToLong(Blockage.Cluster::unserved).toArray();
    var queue = new PriorityQueue<>(Comparator.comparingLong(Choice::unserved).reversed());
    for (int cluster = 0; cluster < lacking.length; cluster++) {
      for (int cell : clusters.get(cluster).members().toArray()) {
        queue.add(new Choice(cell, cluster, blockage.cells.get(cell).left));
      }
    }
    List<Cell> unserved = blockage.cells.stream().filter(cell -> cell.left > 0).toList();
    KdTree tree = Blockage.treeOf(unserved.stream().map(Cell::centre));
    int before = depots.newSites();
    while (!queue.isEmpty()
        && depots.newSites() < maxSites
        && flow.unserved() > problem.allowance().uncovered()) {
      Choice choice = queue.remove();
      Cell cell = blockage.cells.get(choice.cell);
      if (lacking[choice.cluster] <= 0) {
        continue;
      }
      if (cell.left == choice.unserved) {
        Opening opening = openingFor(cell, lacking[choice.cluster]).orElse(null);
        if (opening == null) {
          continue;
        }
        depots.open(opening);
        lacking[choice.cluster] -= opening.capacity();
        double[] site = vectorOf(opening);
        Station station = depots.stationAt(opening.place());
        serve(cell, station);
        tree.within(site, 0, chord, other -> serve(unserved.get(other), station));
      }
      if (cell.left > 0) {
        queue.add(new Choice(choice.cell, choice.cluster, cell.left));
      }
    }
    return depots.newSites() > before;
  }

  /// The cells of which a new site, or a depot that is not blocked, may reach a part.
  List<Cell> partlyInReach() {
    return IntStream.range(0, blockage.cells.size())
        .filter(i -> {
          Cell cell = blockage.cells.get(i);
          double nearest = Math.min(blockage.chordToExit(i), chordToOpening(cell));
          return cell.reach() > 0 && nearest - cell.reach() <= chord;
        })
        .mapToObj(blockage.cells::get)
        .toList();
  }

  private double chordToOpening(Cell cell) {
    return problem.hasCandidates()
        ? nearestOpening(cell).map(it -> cell.chord(vectorOf(it))).orElse(Double.POSITIVE_INFINITY)
        : cell.chord(problem.places().nearest(cell.centre()));
  }

  private Optional<Opening> nearestOpening(Cell cell) {
    var nearest = new Points.Builder(problem.space(), 1);
    problem.places().addNearest(cell.source, cell.index, nearest);
    Points place = nearest.build();
    return depots
        .openings()
        .at(place)
        .or(() -> depots.openings().nearest(cell.source.middles().select(cell.index)));
  }

  /// The nearest that has the whole cell in reach, unless another has room for more of a weight.
  private Optional<Opening> openingFor(Cell cell, long weight) {
    Optional<Opening> best = nearestOpening(cell).filter(it -> cell.isWithin(chord, vectorOf(it)));
    if (best.isPresent() && problem.hasCandidates()) {
      Points places = problem.places().within(cell.centre(), chord);
      for (int place = 0; place < places.size() && best.get().capacity() < weight; place++) {
        long most = best.get().capacity();
        Optional<Opening> other =
            depots
                .openings()
                .at(places.select(place))
                .filter(it -> it.capacity() > most && cell.isWithin(chord, vectorOf(it)));
        best = other.isPresent() ? other : best;
      }
    }
    return best;
  }

  private static double[] vectorOf(Opening opening) {
    return CellBalls.vectorOf(opening.place(), 0);
  }

  private void serve(Cell cell, Station station) {
    if (cell.left > 0 && station.left > 0 && cell.isWithin(chord, station.vector)) {
      var _ = flow.connect(cell, station, cell.left);
    }
  }
}
