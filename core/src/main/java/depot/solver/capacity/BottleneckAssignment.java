package depot.solver.capacity;

import depot.geometry.Points;
import depot.search.IntList;
import depot.search.cells.CellBalls;
import depot.search.schedule.ParallelLoop;
import depot.search.schedule.Scheduler;
import depot.solver.capacity.CellFlow.Cell;
import depot.solver.capacity.CellFlow.Station;
import depot.spatial.CellBoxes;
import depot.spatial.NestedGrid;
import depot.spatial.Vec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.function.BiPredicate;
import java.util.function.DoubleSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/// Assigns counted cells to depots, within their capacities and a chord that only grows.
///
/// It is a parametric maximum flow. While that serves too little, its [Blockage] shows what to do:
/// add the arcs that are in reach, split the cells that are partly in reach, or else open a site or
/// lengthen the chord. So a cell has arcs only to the depots that it needs, the nearest first.
public final class BottleneckAssignment {
  /// The chord ends within this share of the least, until the work grows large.
  private static final double FIRST_TOLERANCE = 0.001;

  /// The tolerance doubles after so many visits to cells.
  private static final double VISITS_PER_DOUBLING = 6e6;

  /// It has no result before all is served, so the tolerance also doubles while it is late.
  private static final double LATE_SECONDS_PER_DOUBLING = 0.4;

  private static final double MAX_TOLERANCE = 0.25;
  private static final int VISITS_PER_QUERY = 40_000;
  private static final int OPERATIONS_PER_VISIT = 200;
  private static final byte HALVINGS = 3;

  /// Cells are split until their parts in reach should weigh this many times what is unserved.
  private static final double SPLIT_WEIGHT_PER_UNSERVED = 3;

  private static final int ROUGH_SPLITS = 3;

  /// Until those are done, a flow ends once it gains less than this share of the stake at a time.
  private static final double NEGLIGIBLE_SHARE = 0.02;

  /// Most of a rough assignment's cells are joined again, so it may have more.
  private static final double ROUGH_CELL_SHARE = 1.5;

  private static final double MIN_ROUGH_GROWTH = 1.004;

  /// @param weight how much more is unserved than may be
  /// @param cells of the start, whose service that depends on
  @SuppressWarnings("ArrayRecordComponent")
  record Shortage(long weight, int[] cells) {}

  private final CapacityProblem problem;
  private final ParallelLoop loop;
  private final CellFlow flow = new CellFlow();
  private final Depots depots;

  /// In Z-order.
  private List<Cell> cells;

  private double chord;
  private double goodEnoughChord;
  private boolean isRough;
  private int roughSplits;
  private long visits;
  private DoubleSupplier secondsLate = () -> 0;

  /// @param chord the least that is tried
  public BottleneckAssignment(
      CapacityProblem problem, CellBalls start, Points newSites, double chord, ParallelLoop loop) {
    this.problem = problem;
    this.loop = loop;
    this.chord = chord;
    depots = new Depots(problem, newSites);
    cells = IntStream.range(0, start.size()).mapToObj(cell -> flow.addCell(start, cell)).toList();
  }

  /// From the end of a span on, or from now if that is over, the chord grows less exact.
  public BottleneckAssignment dueBy(Scheduler span) {
    secondsLate = span.secondsLateFromNow();
    return this;
  }

  /// For a chord that is about right already, under a cover: it splits cells a few times on flows
  /// that are not quite maximal, and after that only lengthens the chord. That takes a fifth of the
  /// time: see journal/decisions/fine-cells.md.
  public BottleneckAssignment roughly() {
    isRough = true;
    roughSplits = ROUGH_SPLITS;
    return this;
  }

  /// It splits no cell to keep the chord below this one, since that may take a query.
  public BottleneckAssignment contentWith(double longer) {
    goodEnoughChord = longer;
    return this;
  }

  /// Begins with as much as still fits of an assignment of another cut to the same sites.
  public void inherit(CellAssignment earlier) {
    List<Station> stations =
        IntStream.range(0, earlier.sites().size())
            .mapToObj(site -> depots.stationAt(earlier.sites().select(site)))
            .toList();
    int next = 0;
    for (CellAssignment.Row row : earlier.rows()) {
      while (next + 1 < cells.size() && endsBefore(cells.get(next), earlier.cells(), row.cell())) {
        next++;
      }
      if (cells.get(next).isWithin(chord, stations.get(row.site()).vector)) {
        var _ = flow.connect(cells.get(next), stations.get(row.site()), row.weight());
      }
    }
  }

  /// Lengthens the chord until enough is served. It opens sites only once those that are left
  /// should do. Empty if the depots cannot hold the weight.
  public Optional<CellAssignment> byLengthening(int maxSites) {
    return byLengthening(maxSites, Double.POSITIVE_INFINITY);
  }

  /// The same, but also empty once the chord has passed a limit.
  public Optional<CellAssignment> byLengthening(int maxSites, double maxChord) {
    return solve(
        (blockage, shortfall) -> lengthen(blockage, shortfall, maxSites) && chord <= maxChord);
  }

  /// Opens sites until enough is served. Empty if no more of those are allowed, or would help.
  public Optional<CellAssignment> byOpening(int maxSites) {
    return solve((blockage, shortfall) -> open(blockage, shortfall, maxSites));
  }

  /// With the sites, cells and chord of the start.
  Shortage shortage() {
    int[] blocked = saturate().cells.stream().mapToInt(cell -> cell.index).toArray();
    return new Shortage(flow.unserved() - problem.allowance().uncovered(), blocked);
  }

  /// Serves as much as the present sites, cells and chord allow.
  private Blockage saturate() {
    long negligible = roughSplits > 0 ? (long) (NEGLIGIBLE_SHARE * problem.allowance().stake()) : 0;
    for (long before = Long.MAX_VALUE; ; ) {
      var blockage =
          new Blockage(flow, flow.maximise(negligible, this::count), depots.stations(), loop);
      long unserved = flow.unserved();
      if ((isRough && unserved <= problem.allowance().uncovered())
          || before - unserved < negligible
          || !blockage.connectWithin(chord, loop.random())) {
        return blockage;
      }
      before = unserved;
    }
  }

  /// @param relief acts on a blockage and its shortfall, and says whether to go on
  private Optional<CellAssignment> solve(BiPredicate<Blockage, Long> relief) {
    while (true) {
      Blockage blockage = saturate();
      long shortfall = flow.unserved() - problem.allowance().uncovered();
      if (shortfall <= 0) {
        return Optional.of(depots.assignment(cells, chord));
      }
      if (!relief.test(blockage, shortfall)) {
        return Optional.empty();
      }
    }
  }

  private boolean lengthen(Blockage blockage, long shortfall, int maxSites) {
    if (roughSplits > 0) {
      roughSplits = splitOnRims(blockage, shortfall, tolerance()) ? roughSplits - 1 : 0;
      return true;
    }
    double enough = blockage.chordFor(shortfall, 1);
    int spare = problem.allowance().uncovered() == 0 ? maxSites - depots.newSites() : 0;
    double needed =
        Math.min(
            blockage.chordFor(shortfall, -1), spare > 0 ? blockage.chordForAllBut(spare) : enough);
    double wanted = Math.min(enough, needed * (1 + tolerance()));
    if (!isRough
        && wanted <= chord * (1 + tolerance() / 2)
        && enough > Math.max(wanted, goodEnoughChord)
        && splitOnRims(blockage, shortfall, tolerance())) {
      return true;
    }
    if (depots.newSites() < maxSites) {
      var opener = new SiteOpener(problem, flow, depots, blockage, chord);
      if (depots.newSites() + opener.sitesNeeded(shortfall) <= maxSites && opener.open(maxSites)) {
        return true;
      }
    }
    double least =
        chord * Math.max(isRough ? MIN_ROUGH_GROWTH : 1, doublings() > 1 ? 1 + tolerance() / 2 : 1);
    chord =
        Math.max(
            least,
            wanted > chord ? wanted : spare > 0 && needed > 0 ? chord * (1 + tolerance()) : enough);
    return Double.isFinite(chord);
  }

  private boolean open(Blockage blockage, long shortfall, int maxSites) {
    // Whether the fixed depots do by themselves is settled exactly.
    double tolerance = depots.newSites() == 0 ? 0 : tolerance();
    if (blockage.chordFor(shortfall, -1) <= chord && splitOnRims(blockage, shortfall, tolerance)) {
      return true;
    }
    var opener = new SiteOpener(problem, flow, depots, blockage, chord);
    return opener.open(maxSites) || (depots.newSites() < maxSites && split(opener.partlyInReach()));
  }

  private double doublings() {
    return visits / VISITS_PER_DOUBLING + secondsLate.getAsDouble() / LATE_SECONDS_PER_DOUBLING;
  }

  private double tolerance() {
    return Math.min(MAX_TOLERANCE, FIRST_TOLERANCE * StrictMath.pow(2, doublings()));
  }

  private void count(long cellsVisited) {
    if (problem.cancelled().getAsBoolean()) {
      throw new CancellationException();
    }
    loop.abortIfOver();
    visits += cellsVisited;
    loop.countWork(OPERATIONS_PER_VISIT * cellsVisited);
  }

  /// In each cluster, splits the cells that have the most weight within the chord of their exits.
  private boolean splitOnRims(Blockage blockage, long shortfall, double tolerance) {
    double minReach = tolerance * chord / 4;
    var gains = new double[blockage.cells.size()];
    Arrays.setAll(
        gains,
        i -> {
          Cell cell = blockage.cells.get(i);
          double depth = chord + cell.reach() - blockage.chordToExit(i);
          // One that only touches counts too: at a chord of 0, nothing else bounds the next chord.
          return !cell.isIndivisible && cell.reach() > minReach && depth >= 0
              ? Math.max(Double.MIN_NORMAL, cell.weight() * Vec.square(depth / (2 * cell.reach())))
              : 0;
        });
    var chosen = new ArrayList<Cell>();
    for (Blockage.Cluster cluster : blockage.clusters()) {
      IntList members = cluster.members();
      members.sortBy(i -> gains[i]);
      double wanted = SPLIT_WEIGHT_PER_UNSERVED * Math.min(shortfall, cluster.unserved());
      for (int rank = members.size() - 1;
          rank >= 0 && wanted > 0 && gains[members.get(rank)] > 0;
          rank--) {
        chosen.add(blockage.cells.get(members.get(rank)));
        wanted -= gains[members.get(rank)];
      }
    }
    return split(chosen);
  }

  /// Replaces as many of some cells as there is room for by their parts. Says whether it did any.
  private boolean split(List<Cell> wanted) {
    int most = (int) ((isRough ? ROUGH_CELL_SHARE : 1) * problem.maxCells());
    int room = Math.max(0, most - cells.size()) >> HALVINGS;
    var chosen =
        wanted.stream().filter(cell -> !cell.isIndivisible).limit(room).collect(Collectors.toSet());
    if (chosen.isEmpty()) {
      return false;
    }
    int[] positions =
        IntStream.range(0, cells.size()).filter(at -> chosen.contains(cells.get(at))).toArray();
    var boxes = new CellBoxes.Builder(problem.space());
    IntStream.of(positions)
        .forEach(at -> boxes.add(cells.get(at).source.boxes(), cells.get(at).index, at));
    var halvings = new byte[positions.length];
    Arrays.fill(halvings, HALVINGS);
    var parts = new CellBalls(problem.refiner().source().split(boxes.build(), halvings));
    visits += VISITS_PER_QUERY;
    var all = new ArrayList<Cell>(cells.size() + parts.size());
    for (int at = 0, part = 0; at < cells.size(); at++) {
      int first = all.size();
      int from = part;
      while (part < parts.size() && positions[parts.boxes().parents()[part]] == at) {
        part++;
      }
      if (part - from < 2) {
        cells.get(at).isIndivisible |= part > from;
        all.add(cells.get(at));
      } else {
        IntStream.range(from, part).forEach(index -> all.add(flow.addCell(parts, index)));
        handDown(cells.get(at), all.subList(first, all.size()));
      }
    }
    cells = all;
    return true;
  }

  /// A part's drops are within the chord of its cell's stations, even where its ball is not.
  private void handDown(Cell cell, List<Cell> parts) {
    long[] flows = cell.arcs.stream().mapToLong(arc -> arc.flow).toArray();
    flow.removeCell(cell);
    for (Cell part : parts) {
      for (int arc = 0; arc < flows.length; arc++) {
        if (flows[arc] > 0 && part.left > 0) {
          flows[arc] -= flow.connect(part, cell.arcs.get(arc).station, flows[arc]);
        }
      }
    }
  }

  private static boolean endsBefore(Cell cell, CellBoxes others, int other) {
    return NestedGrid.compare(
            cell.source.boxes().corners(),
            CellBoxes.STRIDE * cell.index + CellBoxes.HIGH,
            others.corners(),
            CellBoxes.STRIDE * other,
            2)
        < 0;
  }
}
