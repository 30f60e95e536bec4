package depot.bound.boxes;

import depot.geometry.Points;
import depot.plan.Certificate;
import depot.plan.RowBoxes;
import depot.search.Bound;
import depot.search.IntList;
import depot.search.cells.CellBalls;
import depot.search.cells.SiteCapacities;
import depot.spatial.CellBoxes;
import depot.spatial.KdTree;
import depot.spatial.NestedGrid;
import depot.spatial.Slack;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// Boxes of which no ball touches two, so that each needs whole depots of its own. A linear
/// programme misses that: two distant towns that each fill 1.1 depots need four, and not three.
///
/// @param unserved each box's weight, less the capacities of the fixed depots that touch it
/// @param capacities for each box, no less than that of any new site that touches it
/// @param radius of the balls, as a distance
@SuppressWarnings("ArrayRecordComponent")
public record TownPacking(CellBoxes boxes, long[] unserved, long[] capacities, double radius)
    implements Bound {
  private static final int MAX_HALVINGS = 12;
  private static final double PRECISION = 1.005;

  /// A town is a cell of the grid, with a diagonal of at most one of these shares of the radius.
  private static final List<Double> TOWN_SIZES_RADII = List.of(0.0, 0.3, 2.0);

  /// The packing that needs the most sites within a radius, of a few greedy ones.
  public static TownPacking forRadius(
      CellBalls cells, Points fixed, SiteCapacities capacities, long uncovered, double radius) {
    return forRadius(cells, fixed, capacities, null, uncovered, radius);
  }

  private static TownPacking forRadius(
      CellBalls cells,
      Points fixed,
      SiteCapacities capacities,
      @Nullable KdTree candidates,
      long uncovered,
      double radius) {
    return TOWN_SIZES_RADII.stream()
        .map(size ->
            greedy(
                size == 0 ? cells : towns(cells.boxes(), size * radius),
                fixed,
                capacities,
                candidates,
                radius))
        .max(Comparator.comparingDouble(packing -> packing.sitesAllowing(uncovered)))
        .orElseThrow();
  }

  /// By bisection, a packing that needs over k sites, for a great radius below a ceiling.
  ///
  /// @param candidates if given, a box counts depots of the greatest capacity in its reach
  public static Optional<TownPacking> forK(
      CellBalls cells,
      Points fixed,
      SiteCapacities capacities,
      @Nullable KdTree candidates,
      long uncovered,
      int k,
      double ceiling) {
    TownPacking proved = null;
    double failed = ceiling;
    for (int trial = 1;
        proved == null ? trial <= MAX_HALVINGS : failed > PRECISION * proved.radius;
        trial++) {
      double tried =
          proved == null
              ? Math.scalb(ceiling, -trial * trial)
              : Math.sqrt(proved.radius) * Math.sqrt(failed);
      TownPacking packing = forRadius(cells, fixed, capacities, candidates, uncovered, tried);
      if (packing.sitesAllowing(uncovered) > k) {
        proved = packing;
      } else {
        failed = tried;
      }
    }
    return Optional.ofNullable(proved);
  }

  /// Leaving out a box's remainder saves one depot, and each further capacity another.
  @Override
  public double sitesAllowing(long uncovered) {
    var countByWeight = new TreeMap<Long, Long>();
    for (int box = 0; box < unserved.length; box++) {
      countByWeight.merge((unserved[box] - 1) % capacities[box] + 1, 1L, Long::sum);
      countByWeight.merge(capacities[box], (unserved[box] - 1) / capacities[box], Long::sum);
    }
    long sites = 0;
    long room = uncovered;
    for (Map.Entry<Long, Long> pieces : countByWeight.entrySet()) {
      long leftOut = Math.min(pieces.getValue(), room / pieces.getKey());
      room -= leftOut * pieces.getKey();
      sites += pieces.getValue() - leftOut;
    }
    return (double) sites;
  }

  @Override
  public Certificate certificate() {
    var weights = new long[boxes.size()];
    Arrays.fill(weights, 1);
    return Certificate.ofBoxes(
        boxes.lows(), weights, radius, new RowBoxes(boxes.highs(), boxes.weights()));
  }

  private static CellBalls towns(CellBoxes cells, double diagonal) {
    int level = Math.max(2, NestedGrid.levelFor(cells.space(), diagonal));
    var towns = new CellBoxes.Builder(cells.space());
    for (int cell = 0; cell < cells.size(); cell++) {
      int at = CellBoxes.STRIDE * cell;
      towns.unite(cells.corners(), at, at + CellBoxes.HIGH, cells.weights()[cell], 0, level);
    }
    return new CellBalls(towns.build());
  }

  /// Takes the heaviest first.
  private static TownPacking greedy(
      CellBalls towns,
      Points fixed,
      SiteCapacities capacities,
      @Nullable KdTree candidates,
      double radius) {
    double chord = BoxBoundSearch.touchingChord(fixed.space(), radius);
    long[] unserved = towns.boxes().weights().clone();
    var near = new IntList();
    for (int depot = 0; depot < fixed.size(); depot++) {
      towns.near(CellBalls.vectorOf(fixed, depot), chord, Double.POSITIVE_INFINITY, near);
      for (int town : near.toArray()) {
        unserved[town] = Math.max(0, unserved[town] - capacities.fixed()[depot]);
      }
    }
    var lightestFirst = new IntList();
    IntStream.range(0, towns.size()).filter(town -> unserved[town] > 0).forEach(lightestFirst::add);
    lightestFirst.sortBy(town -> (double) unserved[town]);
    var taken = new BitSet();
    var tooNear = new BitSet();
    for (int rank = lightestFirst.size() - 1; rank >= 0; rank--) {
      int town = lightestFirst.get(rank);
      if (!tooNear.get(town)) {
        taken.set(town);
        towns.near(
            towns.centre(town),
            (2 * chord + towns.reach(town)) * (1 + Slack.CHECKABLE),
            Double.POSITIVE_INFINITY,
            near);
        IntStream.of(near.toArray()).forEach(tooNear::set);
      }
    }
    return new TownPacking(
        towns.boxes().filter(taken::get),
        taken.stream().mapToLong(town -> unserved[town]).toArray(),
        taken.stream()
            .mapToLong(town ->
                candidates == null
                    ? capacities.greatest()
                    : greatestWithin(
                        towns.centre(town), chord + towns.reach(town), candidates, capacities))
            .toArray(),
        radius);
  }

  private static long greatestWithin(
      double[] centre, double chord, KdTree candidates, SiteCapacities capacities) {
    IntStream.Builder near = IntStream.builder();
    candidates.within(centre, 0, chord * (1 + Slack.CHECKABLE), Integer.MAX_VALUE, near);
    return near.build()
        .mapToLong(candidate -> capacities.candidates()[candidate])
        .max()
        .orElseGet(capacities::least);
  }
}
