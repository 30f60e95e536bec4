package depot.solver.capacity;

import depot.geometry.Points;
import depot.search.IntList;
import depot.search.cells.CellBalls;
import depot.spatial.KdTree;
import depot.spatial.Vectors;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/// Gives as much of some cells' weight as can be to sites within a chord, none above its capacity.
///
/// @param served the weight of all the rows, in thousandths
public record CellAssignment(CellBalls cells, double chord, List<Row> rows, long served) {
  /// A part of a cell's weight that one site serves.
  public record Row(int cell, int site, long weight) {}

  /// When a cell counts as within a site's reach.
  enum Reach {
    /// The assignment then holds for the drops themselves.
    WHOLLY,

    /// No assignment of the drops themselves then serves more.
    PARTLY
  }

  /// Cells with the same sites in reach are one node of the flow.
  static CellAssignment of(
      CellBalls cells, Points sites, long[] capacities, double chord, Reach reach) {
    Map<List<Integer>, IntList> groups = bySitesInReach(cells, sites, chord, reach);
    int source = sites.size() + groups.size();
    int sink = source + 1;
    var flow = new MaxFlow(sink + 1);
    for (int site = 0; site < sites.size(); site++) {
      var _ = flow.addArc(site, sink, capacities[site]);
    }
    var arcs = new ArrayList<int[]>();
    groups.forEach((near, members) -> {
      int node = sites.size() + arcs.size();
      long weight = IntStream.of(members.toArray()).mapToLong(cells::weight).sum();
      var _ = flow.addArc(source, node, weight);
      arcs.add(near.stream().mapToInt(site -> flow.addArc(node, site, weight)).toArray());
    });
    long served = flow.maximise(source, sink);
    var rows = new ArrayList<Row>();
    var arcsInOrder = arcs.iterator();
    groups.forEach((near, members) ->
        deal(
            cells,
            members,
            near,
            IntStream.of(arcsInOrder.next()).mapToLong(flow::flow).toArray(),
            rows));
    return new CellAssignment(cells, chord, rows, served);
  }

  private static Map<List<Integer>, IntList> bySitesInReach(
      CellBalls cells, Points sites, double chord, Reach reach) {
    var tree = new KdTree(Vectors.of(sites));
    var groups = new LinkedHashMap<List<Integer>, IntList>();
    for (int cell = 0; cell < cells.size(); cell++) {
      double limit = chord + (reach == Reach.WHOLLY ? -cells.reach(cell) : cells.reach(cell));
      if (limit >= 0) {
        var near = new ArrayList<Integer>();
        tree.within(cells.centre(cell), 0, limit, near::add);
        Collections.sort(near);
        groups.computeIfAbsent(near, _ -> new IntList()).add(cell);
      }
    }
    return groups;
  }

  /// Fills one site after another, so that few cells are divided.
  private static void deal(
      CellBalls cells, IntList members, List<Integer> sites, long[] amounts, List<Row> rows) {
    for (int member = 0, site = 0; member < members.size(); member++) {
      for (long left = cells.weight(members.get(member)); left > 0 && site < amounts.length; ) {
        long part = Math.min(left, amounts[site]);
        if (part > 0) {
          rows.add(new Row(members.get(member), sites.get(site), part));
        }
        left -= part;
        amounts[site] -= part;
        site += amounts[site] == 0 ? 1 : 0;
      }
    }
  }
}
