package depot.solver.capacity;

import depot.geometry.Points;
import depot.search.cells.AllowedPlaces;
import depot.search.cells.CellBalls;
import depot.search.cells.Openings;
import depot.search.cells.Openings.Opening;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.stream.IntStream;

/// Assigns cells within the capacities in the time of a few sorts, for when a flow takes too long.
///
/// It halves the depots by a plane, and moves the cells' border from that plane only as far as the
/// capacities demand. Each new site then goes to the middle of its cells.
public final class RecursiveBisection {
  @SuppressWarnings("ArrayRecordComponent")
  private record Part(int cell, double[] centre, long weight) {
    Part weighing(long less) {
      return new Part(cell, centre, less);
    }
  }

  private final CapacityProblem problem;
  private final CellBalls cells;
  private final Openings openings;
  private final Openings untouched;
  private final List<Opening> opened;
  private final double[][] depots;
  private final long[] capacities;
  private final List<CellAssignment.Row> rows = new ArrayList<>();
  private double chord;

  private RecursiveBisection(CapacityProblem problem, CellBalls cells, Points newSites) {
    this.problem = problem;
    this.cells = cells;
    openings = problem.openings();
    untouched = problem.openings();
    opened = openings.takeFor(newSites);
    depots =
        AllowedPlaces.vectorsOf(problem.fixed().concat(Openings.placesOf(opened, problem.space())));
    capacities = Arrays.copyOf(problem.capacities().fixed(), depots.length);
    for (int site = problem.fixed().size(); site < depots.length; site++) {
      capacities[site] = opened.get(site - problem.fixed().size()).capacity();
    }
  }

  /// @param newSites with the fixed depots, they must hold the weight that is needed
  public static CellAssignment assign(CapacityProblem problem, CellBalls cells, Points newSites) {
    return new RecursiveBisection(problem, cells, newSites).assignAll();
  }

  private CellAssignment assignAll() {
    var tree = Blockage.treeOf(Arrays.stream(depots));
    var gaps = new double[cells.size()];
    Arrays.setAll(gaps, cell -> cells.chord(cell, depots[tree.nearest(cells.centre(cell), 0)]));
    List<Part> nearestFirst =
        IntStream.range(0, cells.size())
            .mapToObj(cell -> new Part(cell, cells.centre(cell), cells.weight(cell)))
            .sorted(Comparator.comparingDouble(part -> gaps[part.cell]))
            .toList();
    divide(
        first(nearestFirst, problem.allowance().needed()),
        IntStream.range(0, depots.length).boxed().toList());
    rows.sort(Comparator.comparingInt(CellAssignment.Row::cell));
    int fixed = problem.fixed().size();
    int[] kept =
        IntStream.concat(
                IntStream.range(0, fixed), rows.stream().mapToInt(CellAssignment.Row::site))
            .distinct()
            .sorted()
            .toArray();
    rows.replaceAll(row ->
        new CellAssignment.Row(row.cell(), Arrays.binarySearch(kept, row.site()), row.weight()));
    Points serving =
        Openings.placesOf(
            IntStream.of(kept).skip(fixed).mapToObj(site -> opened.get(site - fixed)).toList(),
            problem.space());
    return new CellAssignment(cells.boxes(), problem.fixed().concat(serving), chord, rows);
  }

  private void divide(List<Part> parts, List<Integer> sites) {
    if (parts.isEmpty()) {
      return;
    }
    var middle = new double[parts.getFirst().centre.length];
    var widths = new double[middle.length];
    int widest = 0;
    for (int axis = 0; axis < middle.length; axis++) {
      var along = new DoubleSummaryStatistics();
      for (Part part : parts) {
        along.accept(part.centre[axis]);
      }
      middle[axis] = (along.getMin() + along.getMax()) / 2;
      widths[axis] = along.getMax() - along.getMin();
      widest = widths[axis] > widths[widest] ? axis : widest;
    }
    if (sites.size() == 1) {
      serve(parts, sites.getFirst(), middle);
    } else {
      halve(parts, sites, widest);
    }
  }

  private void halve(List<Part> parts, List<Integer> sites, int axis) {
    List<Integer> inOrder =
        sites.stream().sorted(Comparator.comparingDouble(site -> depots[site][axis])).toList();
    List<Integer> lower = inOrder.subList(0, sites.size() / 2);
    List<Integer> upper = inOrder.subList(lower.size(), sites.size());
    double plane = (depots[lower.getLast()][axis] + depots[upper.getFirst()][axis]) / 2;
    long total = parts.stream().mapToLong(Part::weight).sum();
    long below =
        Math.clamp(
            parts.stream().filter(part -> part.centre[axis] < plane).mapToLong(Part::weight).sum(),
            total - held(upper, total),
            held(lower, total));
    List<Part> sorted =
        parts.stream().sorted(Comparator.comparingDouble(part -> part.centre[axis])).toList();
    divide(first(sorted, below), lower);
    divide(first(sorted.reversed(), total - below), upper);
  }

  /// How much of a weight some depots hold.
  private long held(List<Integer> sites, long weight) {
    return sites.stream()
        .mapToLong(site -> capacities[site])
        .reduce(0, (sum, own) -> Math.min(weight, sum + own));
  }

  private static List<Part> first(List<Part> parts, long weight) {
    var taken = new ArrayList<Part>();
    for (long left = weight; left > 0; left -= taken.getLast().weight) {
      Part next = parts.get(taken.size());
      taken.add(next.weight <= left ? next : next.weighing(left));
    }
    return taken;
  }

  private void serve(List<Part> parts, int site, double[] middle) {
    if (site >= problem.fixed().size()) {
      Points place = problem.placeNear(middle);
      double[] vector = CellBalls.vectorOf(place, 0);
      // Sites at one place take its rows in their order, so none may join a place
      // where that would leave another with less.
      Opening next = openings.at(place).orElse(null);
      if (next != null
          && next.capacity() >= capacities[site]
          && next.capacity() == untouched.at(place).orElseThrow().capacity()
          && farthest(parts, vector) < farthest(parts, depots[site])) {
        openings.take(next);
        opened.set(site - problem.fixed().size(), next);
        depots[site] = vector;
      }
    }
    chord = Math.max(chord, farthest(parts, depots[site]));
    parts.forEach(part -> rows.add(new CellAssignment.Row(part.cell, site, part.weight)));
  }

  private double farthest(List<Part> parts, double[] site) {
    return parts.stream()
        .mapToDouble(part -> cells.chord(part.cell, site) + cells.reach(part.cell))
        .max()
        .orElseThrow();
  }
}
