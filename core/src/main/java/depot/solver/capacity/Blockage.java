package depot.solver.capacity;

import depot.search.IntList;
import depot.search.schedule.ParallelLoop;
import depot.solver.capacity.CellFlow.Arc;
import depot.solver.capacity.CellFlow.Cell;
import depot.solver.capacity.CellFlow.Station;
import depot.spatial.KdTree;
import depot.spatial.Vectors;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntConsumer;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// The blocked cells of a maximum [CellFlow], each with its *exit*: the nearest station that is not
/// blocked. By Hall's theorem, more can be served only if these cells reach such stations.
final class Blockage {
  /// Where many stations are in reach, a cell also gets an arc to one of so many, at random.
  /// Otherwise all cells would fill the same station, one round after another.
  private static final int STATIONS_DRAWN_FROM = 256;

  private static final int MIN_ARCS_TO_DRAW = 3;
  private static final int MIN_CELLS_FOR_THREADS = 1_000;

  /// Blocked cells that are linked by their stations, or that have none and share their exit.
  ///
  /// @param unserved their weight that no depot serves
  record Cluster(IntList members, long unserved) {}

  final List<Cell> cells;
  private final CellFlow flow;
  private final List<Station> open;
  private final KdTree tree;
  private final int[] exits;
  private final double[] chords;

  Blockage(CellFlow flow, List<Cell> cells, Collection<Station> stations, ParallelLoop loop) {
    this.flow = flow;
    this.cells = cells;
    open = stations.stream().filter(station -> !flow.isBlocked(station)).toList();
    tree = treeOf(open.stream().map(station -> station.vector));
    exits = new int[cells.size()];
    chords = new double[cells.size()];
    IntConsumer findExit =
        i -> {
          exits[i] = tree.nearest(cells.get(i).centre(), 0);
          chords[i] =
              exits[i] < 0
                  ? Double.POSITIVE_INFINITY
                  : cells.get(i).chord(open.get(exits[i]).vector);
        };
    if (cells.size() < MIN_CELLS_FOR_THREADS) {
      IntStream.range(0, cells.size()).forEach(findExit);
    } else {
      loop.forEach(cells.size(), findExit);
    }
  }

  static KdTree treeOf(Stream<double[]> vectors) {
    return new KdTree(new Vectors(3, vectors.flatMapToDouble(Arrays::stream).toArray()));
  }

  /// From the middle of the cell at a position to its exit.
  double chordToExit(int i) {
    return chords[i];
  }

  /// Gives an arc to each cell that is wholly within a chord of its exit. Says whether any is.
  boolean connectWithin(double chord, SplittableRandom random) {
    boolean connected = false;
    var near = new IntList();
    for (int i = 0; i < cells.size(); i++) {
      Cell cell = cells.get(i);
      if (exits[i] >= 0 && chords[i] + cell.reach() <= chord) {
        connected = true;
        var _ = flow.connect(cell, open.get(exits[i]), cell.left);
        if (cell.left > 0 && cell.arcs.size() >= MIN_ARCS_TO_DRAW) {
          near.clear();
          tree.within(cell.centre(), 0, chord - cell.reach(), STATIONS_DRAWN_FROM, near::add);
          int drawn = near.size() == 0 ? exits[i] : near.get(random.nextInt(near.size()));
          if (drawn != exits[i] && cell.isWithin(chord, open.get(drawn).vector)) {
            var _ = flow.connect(cell, open.get(drawn), cell.left);
          }
        }
      }
    }
    return connected;
  }

  /// The least chord within which cells of some weight have their exits, to six digits.
  ///
  /// @param side −1 to measure to the nearest point of each cell, 0 to its middle, and 1 to the
  ///   farthest
  double chordFor(long weight, int side) {
    var all = new IntList();
    IntStream.range(0, cells.size()).forEach(all::add);
    return chordFor(all, weight, side);
  }

  /// No shorter chord serves all but so many clusters.
  double chordForAllBut(int excused) {
    return clusters().stream()
        .map(cluster -> chordFor(cluster.members, cluster.unserved, -1))
        .sorted(Comparator.reverseOrder())
        .skip(excused)
        .findFirst()
        .orElse(0.0);
  }

  private double chordFor(IntList order, long weight, int side) {
    IntToDoubleFunction chord = i -> Math.max(0, chords[i] + side * cells.get(i).reach());

    order.sortBy(chord);
    double longest = 0;
    long left = weight;
    for (int rank = 0; left > 0; rank++) {
      left -= cells.get(order.get(rank)).weight();
      longest = Math.max(longest, chord.applyAsDouble(order.get(rank)));
    }
    return longest;
  }

  List<Cluster> clusters() {
    int[] parents = IntStream.range(0, cells.size()).toArray();
    var firstCell = new IdentityHashMap<Station, Integer>();
    for (int i = 0; i < cells.size(); i++) {
      List<Arc> arcs = cells.get(i).arcs;
      for (int arc = 0; arc < Math.max(arcs.size(), exits[i] < 0 ? 0 : 1); arc++) {
        Integer other =
            firstCell.putIfAbsent(arcs.isEmpty() ? open.get(exits[i]) : arcs.get(arc).station, i);
        if (other != null) {
          parents[root(parents, i)] = root(parents, other);
        }
      }
    }
    var members = new LinkedHashMap<Integer, IntList>();
    for (int i = 0; i < cells.size(); i++) {
      members.computeIfAbsent(root(parents, i), _ -> new IntList()).add(i);
    }
    return members.values().stream()
        .map(some ->
            new Cluster(some, IntStream.of(some.toArray()).mapToLong(i -> cells.get(i).left).sum()))
        .toList();
  }

  private static int root(int[] parents, int member) {
    while (parents[member] != member) {
      parents[member] = parents[parents[member]];
      member = parents[member];
    }
    return member;
  }
}
