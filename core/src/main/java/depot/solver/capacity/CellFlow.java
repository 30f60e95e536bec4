package depot.solver.capacity;

import depot.search.IntList;
import depot.search.cells.CellBalls;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/// A flow of weight from cells to depots, in exact integers. Arcs, depots and cells can be added,
/// and Dinic's algorithm then goes on from the flow that there is. Its work is in proportion to the
/// part of the network that unserved weight can reach.
final class CellFlow {
  /// A cell or a station.
  abstract static class Node {
    final List<Arc> arcs = new ArrayList<>(1);

    /// What a cell has unserved, or the room that a station has.
    long left;

    private int phase;
    private int level;
    private int nextArc;
  }

  static final class Cell extends Node {
    /// It is the one numbered `index` of these.
    final CellBalls source;

    final int index;

    /// Whether it has come back whole from being split.
    boolean isIndivisible;

    private Cell(CellBalls source, int index) {
      this.source = source;
      this.index = index;
      left = weight();
    }

    long weight() {
      return source.weight(index);
    }

    double reach() {
      return source.reach(index);
    }

    double[] centre() {
      return source.centre(index);
    }

    double chord(double[] site) {
      return source.chord(index, site);
    }

    boolean isWithin(double chord, double[] site) {
      return chord(site) + reach() <= chord;
    }
  }

  /// All the depots at one place.
  static final class Station extends Node {
    final double[] vector;
    final IntList depots = new IntList();

    Station(double[] vector) {
      this.vector = vector;
    }
  }

  static final class Arc {
    final Cell cell;
    final Station station;
    long flow;

    private Arc(Cell cell, Station station) {
      this.cell = cell;
      this.station = station;
    }
  }

  /// Holds every cell with unserved weight.
  private final List<Cell> sources = new ArrayList<>();

  private long unserved;
  private int phase;

  long unserved() {
    return unserved;
  }

  Cell addCell(CellBalls source, int index) {
    var cell = new Cell(source, index);
    sources.add(cell);
    unserved += cell.left;
    return cell;
  }

  /// Gives its stations their room back.
  void removeCell(Cell cell) {
    unserved -= cell.left;
    cell.left = 0;
    for (Arc arc : cell.arcs) {
      arc.station.left += arc.flow;
      arc.flow = 0;
    }
  }

  /// Adds an arc, and sends up to a weight along it. Returns what it sent.
  long connect(Cell cell, Station station, long weight) {
    var arc = new Arc(cell, station);
    cell.arcs.add(arc);
    station.arcs.add(arc);
    arc.flow = Math.min(weight, Math.min(cell.left, station.left));
    cell.left -= arc.flow;
    station.left -= arc.flow;
    unserved -= arc.flow;
    return arc.flow;
  }

  /// Returns the *blocked* cells: those that unserved weight can still reach. All their arcs lead
  /// to full stations, which serve no other cells.
  ///
  /// @param negligible it stops after a phase that serves less, though some of those stations may
  ///   then have room
  List<Cell> maximise(long negligible, LongConsumer work) {
    sources.removeIf(cell -> cell.left == 0);
    // Under a cover most are out of every station's reach.
    var linked = new ArrayList<>(sources);
    linked.removeIf(cell -> cell.arcs.isEmpty());
    for (long gain = negligible; ; ) {
      var reached = new ArrayList<>(linked);
      boolean room = label(reached);
      work.accept(reached.size());
      if (!room || gain < negligible) {
        List<Cell> blocked = new ArrayList<>(sources);
        blocked.removeIf(cell -> cell.left == 0);
        blocked.addAll(reached.subList(linked.size(), reached.size()));
        work.accept(sources.size());
        return blocked;
      }
      long before = unserved;
      var path = new ArrayList<Arc>();
      linked.forEach(cell -> drain(cell, path));
      linked.removeIf(cell -> cell.left == 0);
      gain = before - unserved;
    }
  }

  /// Whether a blocked cell has an arc to it.
  boolean isBlocked(Node station) {
    return station.phase == phase;
  }

  /// Breadth-first search. Says whether it found a station with room.
  private boolean label(List<Cell> queue) {
    phase++;
    queue.forEach(cell -> visit(cell, 0));
    boolean room = false;
    for (int i = 0; i < queue.size(); i++) {
      Node cell = queue.get(i);
      for (Arc arc : cell.arcs) {
        if (!visit(arc.station, cell.level + 1)) {
          continue;
        }
        if (arc.station.left > 0) {
          room = true;
          continue;
        }
        for (Arc back : arc.station.arcs) {
          if (back.flow > 0 && visit(back.cell, cell.level + 2)) {
            queue.add(back.cell);
          }
        }
      }
    }
    return room;
  }

  private boolean visit(Node node, int level) {
    if (node.phase == phase) {
      return false;
    }
    node.phase = phase;
    node.level = level;
    node.nextArc = 0;
    return true;
  }

  /// Depth-first search. The path is kept in a list, since it may pass through every station.
  private void drain(Cell source, List<Arc> path) {
    path.clear();
    while (source.left > 0) {
      boolean atCell = path.size() % 2 == 0;
      Node node = path.isEmpty() ? source : atCell ? path.getLast().cell : path.getLast().station;
      if (!atCell && node.left > 0) {
        augment(source, path);
        path.clear();
      } else if (node.nextArc < node.arcs.size()) {
        Arc arc = node.arcs.get(node.nextArc);
        Node head = atCell ? arc.station : arc.cell;
        if ((atCell || arc.flow > 0) && head.phase == phase && head.level == node.level + 1) {
          path.add(arc);
        } else {
          node.nextArc++;
        }
      } else if (path.isEmpty()) {
        return;
      } else {
        node.level = -1;
        path.removeLast();
      }
    }
  }

  private void augment(Cell source, List<Arc> path) {
    long weight = Math.min(source.left, path.getLast().station.left);
    for (int i = 1; i < path.size(); i += 2) {
      weight = Math.min(weight, path.get(i).flow);
    }
    for (int i = 0; i < path.size(); i++) {
      path.get(i).flow += i % 2 == 0 ? weight : -weight;
    }
    source.left -= weight;
    path.getLast().station.left -= weight;
    unserved -= weight;
  }
}
