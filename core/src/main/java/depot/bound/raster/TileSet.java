package depot.bound.raster;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.search.schedule.ParallelLoop;
import depot.spatial.Vectors;
import depot.spatial.ZOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.LongStream;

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

  private static final int OPERATIONS_PER_CANDIDATE = 15;
  private static final int OPERATIONS_PER_LINK = 60;

  final double side;

  /// The drops that may become rows. The extremes are few, and lie at the edges of the data.
  Points net;

  Points extremes;

  private final Space space;
  private final double maxBound;
  private final ParallelLoop loop;
  private final TileGrid grid;

  /// Keys are multiplied by an odd constant, as their own hash codes collide along diagonals.
  private final Map<Long, Tile> byScrambledKey = new HashMap<>();

  private List<Tile> tiles = new ArrayList<>();
  private int sortedTiles;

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
    if (sortedTiles < tiles.size()) {
      var middles = new Points.Builder(space, tiles.size());
      tiles.forEach(tile -> middles.add(grid.middle(tile.key), 0));
      tiles =
          new ArrayList<>(Arrays.stream(ZOrder.of(middles.build())).mapToObj(tiles::get).toList());
      sortedTiles = tiles.size();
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
        ? Optional.ofNullable(byScrambledKey.get(scramble(grid.keyOf(point[0], point[1]))))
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
            int index = first + (start + step * stride) % size;
            if (index < sorted.size()) {
              task.accept(worker, sorted.get(index));
            }
          }
          loop.countWork(worker.takeOperations());
        });
  }

  private void distribute(Points drops, BiConsumer<Tile, int[]> assign) {
    tiles.forEach(tile -> assign.accept(tile, new int[0]));
    var indices = new HashMap<Tile, IndexList>();
    var occupied = new ArrayList<Tile>();
    var current = new IndexList();
    long currentKey = Long.MIN_VALUE;
    for (int drop = 0; drop < drops.size(); drop++) {
      double first = drops.coordinate(drop, 0);
      double second = drops.coordinate(drop, 1);
      if (grid.holds(first, second)) {
        long key = grid.keyOf(first, second);
        if (key != currentKey) {
          currentKey = key;
          current = indices.computeIfAbsent(tileAt(key), _ -> new IndexList());
          if (current.size == 0) {
            occupied.add(tileAt(key));
          }
        }
        current.add(drop);
      }
    }
    loop.countWork((long) OPERATIONS_PER_CANDIDATE * drops.size());
    indices.forEach((tile, list) -> assign.accept(tile, list.toArray()));
    occupied.removeIf(tile -> !tile.dropTargets.isEmpty());
    link(occupied, _ -> maxBound, tile -> tile.dropTargets, target -> target.dropSources);
  }

  private void link(
      List<Tile> some,
      ToDoubleFunction<Tile> reach,
      Function<Tile, List<Tile>> targets,
      Function<Tile, List<Tile>> sources) {
    var missing = new long[some.size()][];
    loop.forEach(
        some.size(),
        grid::copy,
        (own, index) -> {
          Tile tile = some.get(index);
          missing[index] = findNear(own, tile, reach.applyAsDouble(tile), targets.apply(tile));
        });
    for (int index = 0; index < some.size(); index++) {
      Tile tile = some.get(index);
      List<Tile> near = targets.apply(tile);
      Arrays.stream(missing[index]).forEach(key -> near.add(tileAt(key)));
      near.forEach(target -> sources.apply(target).add(tile));
      loop.countWork((long) OPERATIONS_PER_LINK * near.size());
    }
  }

  /// Lists the tiles whose balls a tile's rows can load, and returns the keys of those that do not
  /// exist yet.
  private long[] findNear(TileGrid own, Tile tile, double reach, List<Tile> found) {
    double distance = reach + DIAGONAL_SIDES * side;
    var middle = new double[3];
    var missing = LongStream.builder();
    own.forEachNear(
        tile.key,
        distance,
        key -> {
          Tile known = byScrambledKey.get(scramble(key));
          if (known == null) {
            space.embed(own.middle(key), 0, middle, 0);
          }
          double[] origin = known == null ? middle : known.chart.origin;
          if (Vectors.squaredChord(tile.chart.origin, 0, origin, 0, 3) > distance * distance) {
            return;
          }
          if (known == null) {
            missing.add(key);
          } else {
            found.add(known);
          }
        });
    return missing.build().toArray();
  }

  private Tile tileAt(long key) {
    return byScrambledKey.computeIfAbsent(
        scramble(key),
        _ -> {
          tiles.add(new Tile(key, grid.chart(key)));
          return tiles.getLast();
        });
  }

  private static long scramble(long key) {
    return key * 0x9e3779b97f4a7c15L;
  }

  private static final class IndexList {
    private int[] values = new int[8];
    private int size;

    void add(int value) {
      if (size == values.length) {
        values = Arrays.copyOf(values, 2 * size);
      }
      values[size++] = value;
    }

    int[] toArray() {
      return Arrays.copyOf(values, size);
    }
  }
}
