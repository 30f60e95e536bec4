package depot.bound.raster;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.search.schedule.ParallelLoop;
import depot.spatial.LongMap;
import depot.spatial.Vectors;
import depot.spatial.ZOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;

/// The tiles that hold candidate rows, and all those whose balls such rows can load. A ball centred
/// outside them is empty.
final class TileSet {
  /// A row and a ball are each within half of this many sides of their tile's middle.
  static final double DIAGONAL_SIDES = 1.415;

  private static final int MIN_TILES_PER_TASK = 16;
  private static final int MAX_TILES_PER_TASK = 128;
  private static final int TASKS_PER_THREAD = 8;

  /// A prime, so that stepping by it visits every task.
  private static final long TASK_STRIDE = 1_000_003;

  private static final int CANDIDATES_PER_TASK = 1 << 14;
  private static final int OPERATIONS_PER_CANDIDATE = 15;
  private static final int OPERATIONS_PER_LINK = 60;

  /// No band is so far from the origin.
  private static final long NO_KEY = Long.MIN_VALUE;

  private static final int[] NO_DROPS = {};

  final double side;

  /// The drops that may become rows. The extremes are few, and lie at the edges of the data.
  Points net;

  Points extremes;

  private final Space space;
  private final double maxBound;
  private final ParallelLoop loop;
  private final TileGrid grid;

  private final LongMap<Tile> byKey = new LongMap<>();
  private List<Tile> tiles = List.of();

  TileSet(Space space, double side, double maxBound, ParallelLoop loop) {
    this.space = space;
    this.side = side;
    this.maxBound = maxBound;
    this.loop = loop;
    grid = new TileGrid(space, side);
    net = Points.of(space);
    extremes = net;
  }

  /// In Z-order.
  List<Tile> all() {
    if (tiles.size() < byKey.size()) {
      List<Tile> unsorted = byKey.values();
      var middles = new Points.Builder(space, unsorted.size());
      unsorted.forEach(tile -> middles.add(grid.middle(tile.key), 0));
      tiles = Arrays.stream(ZOrder.of(middles.build())).mapToObj(unsorted::get).toList();
    }
    return tiles;
  }

  void setNet(Points drops) {
    net = drops;
    distribute(drops, (tile, indices) -> tile.net = indices);
  }

  void setExtremes(Points drops) {
    extremes = drops;
    distribute(drops, (tile, indices) -> tile.extremes = indices);
  }

  /// The tile that holds a point, if it may have rows.
  Optional<Tile> occupiedAt(double[] point) {
    return grid.holds(point[0], point[1])
        ? Optional.ofNullable(byKey.get(grid.keyOf(point[0], point[1])))
            .filter(tile -> !tile.dropTargets.isEmpty())
        : Optional.empty();
  }

  /// Lets some tiles have discs, which load balls up to a distance away.
  void allowDiscs(List<Tile> some, ToDoubleFunction<Tile> reach) {
    link(some, reach, tile -> tile.discTargets, target -> target.discSources);
  }

  /// Visits every tile. Threads take compact groups in a scattered order, so that they seldom work
  /// on the same rows at once, and walk each group in a random order.
  void forEach(List<TileWorker> workers, BiConsumer<TileWorker, Tile> task) {
    List<Tile> sorted = all();
    int size =
        Integer.highestOneBit(
            Math.clamp(
                sorted.size() / (TASKS_PER_THREAD * workers.size()),
                MIN_TILES_PER_TASK,
                MAX_TILES_PER_TASK));
    int groups = Math.ceilDiv(sorted.size(), size);
    int firstGroup = loop.random().nextInt(Math.max(1, groups));
    loop.forEach(
        groups,
        workers.iterator()::next,
        (worker, n) -> {
          int first = (int) ((firstGroup + n * TASK_STRIDE) % groups) * size;
          int start = worker.random.nextInt(size);
          int stride = worker.random.nextInt(size) | 1;
          for (int step = 0; step < size; step++) {
            int index = first + ((start + step * stride) & (size - 1));
            if (index < sorted.size()) {
              task.accept(worker, sorted.get(index));
            }
          }
          loop.countWork(worker.takeOperations());
        });
  }

  /// Consecutive drops in one tile.
  private record Run(Tile tile, int from, int to) {}

  private void distribute(Points drops, BiConsumer<Tile, int[]> assign) {
    byKey.values().forEach(tile -> assign.accept(tile, NO_DROPS));
    var runsByTile = new LinkedHashMap<Tile, List<Run>>();
    for (List<Run> runs :
        loop.map(Math.ceilDiv(drops.size(), CANDIDATES_PER_TASK), task -> findRuns(drops, task))) {
      runs.forEach(run -> runsByTile.computeIfAbsent(run.tile(), _ -> new ArrayList<>()).add(run));
    }
    loop.countWork((long) OPERATIONS_PER_CANDIDATE * drops.size());
    var occupied = new ArrayList<>(runsByTile.keySet());
    var runs = List.copyOf(runsByTile.values());
    loop.forEach(runs.size(), n -> assign.accept(occupied.get(n), indicesOf(runs.get(n))));
    occupied.removeIf(tile -> !tile.dropTargets.isEmpty());
    link(occupied, _ -> maxBound, tile -> tile.dropTargets, target -> target.dropSources);
  }

  private List<Run> findRuns(Points drops, int task) {
    TileGrid own = grid.copy();
    var runs = new ArrayList<Run>();
    int from = task * CANDIDATES_PER_TASK;
    int end = Math.min(drops.size(), from + CANDIDATES_PER_TASK);
    long current = NO_KEY;
    for (int drop = from; drop <= end; drop++) {
      long key = NO_KEY;
      if (drop < end && own.holds(drops.coordinate(drop, 0), drops.coordinate(drop, 1))) {
        key = own.keyOf(drops.coordinate(drop, 0), drops.coordinate(drop, 1));
      }
      if (key != current) {
        if (current != NO_KEY) {
          runs.add(new Run(tileAt(own, current), from, drop));
        }
        current = key;
        from = drop;
      }
    }
    return runs;
  }

  private static int[] indicesOf(List<Run> runs) {
    int count = 0;
    for (Run run : runs) {
      count += run.to() - run.from();
    }
    var indices = new int[count];
    int next = 0;
    for (Run run : runs) {
      for (int drop = run.from(); drop < run.to(); drop++) {
        indices[next++] = drop;
      }
    }
    return indices;
  }

  private void link(
      List<Tile> some,
      ToDoubleFunction<Tile> reach,
      Function<Tile, List<Tile>> targets,
      Function<Tile, List<Tile>> sources) {
    loop.forEach(
        some.size(),
        grid::copy,
        (own, index) -> {
          Tile tile = some.get(index);
          List<Tile> near = findNear(own, tile, reach.applyAsDouble(tile));
          targets.apply(tile).addAll(near);
          for (Tile target : near) {
            synchronized (target) {
              sources.apply(target).add(tile);
            }
          }
          loop.countWork((long) OPERATIONS_PER_LINK * near.size());
        });
  }

  /// The tiles whose balls a tile's rows can load. Those that do not exist yet are made.
  private List<Tile> findNear(TileGrid own, Tile tile, double reach) {
    double distance = reach + DIAGONAL_SIDES * side;
    var middle = new double[3];
    var found = new ArrayList<Tile>((int) (4 * distance * distance / (side * side)));
    own.forEachNear(
        tile.key,
        distance,
        key -> {
          Tile known = byKey.get(key);
          if (known == null) {
            space.embed(own.middle(key), 0, middle, 0);
          }
          double[] origin = known == null ? middle : known.chart.origin;
          if (Vectors.squaredChord(tile.chart.origin, 0, origin, 0, 3) <= distance * distance) {
            found.add(known == null ? tileAt(own, key) : known);
          }
        });
    return found;
  }

  private Tile tileAt(TileGrid own, long key) {
    return byKey.computeIfAbsent(key, _ -> new Tile(key, own.chart(key)));
  }
}
