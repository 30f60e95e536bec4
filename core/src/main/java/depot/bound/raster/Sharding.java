package depot.bound.raster;

import depot.search.schedule.ParallelLoop;
import depot.spatial.Vectors;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/// Divides the tiles of one round among shards, in ranges of their Z-order, and finds the rows that
/// each shard needs. Every tile is in exactly one range.
final class Sharding {
  /// The work of a tile beside what it counts itself.
  private static final long OPERATIONS_PER_TILE = 10_000;

  /// Some rows of one tile, in ascending order.
  static final class Copies {
    final Tile source;
    int[] rows = new int[8];
    int count;

    Copies(Tile source) {
      this.source = source;
    }

    void add(int row) {
      if (count == rows.length) {
        rows = Arrays.copyOf(rows, 2 * count);
      }
      rows[count++] = row;
    }
  }

  private final TiledLp lp;
  private final List<Tile> tiles;
  private final int[] firstTiles;

  /// For each row, the effective number of shards that it reaches: (Σ n)² / Σ n², where it reaches
  /// n tiles of a shard. It is above 1 exactly if there are several.
  private final float[] stiffness;

  /// By the shard that owns the rows, and then by the one that needs them.
  private final List<List<List<Copies>>> copies;

  /// @param shares of the work of the last round, for each shard
  Sharding(TiledLp lp, List<Tile> tiles, double[] shares, ParallelLoop loop) {
    this.lp = lp;
    this.tiles = tiles;
    firstTiles = new int[shares.length + 1];
    long total = tiles.stream().mapToLong(Sharding::cost).sum();
    double room = 0;
    int next = 0;
    for (int shard = 0; shard < shares.length; shard++) {
      room += shard + 1 < shares.length ? shares[shard] * total : Double.POSITIVE_INFINITY;
      for (; next < tiles.size() && room > 0; next++) {
        tiles.get(next).shard = shard;
        room -= cost(tiles.get(next));
      }
      firstTiles[shard + 1] = next;
    }
    stiffness = new float[lp.rows.anchors.length];
    copies = loop.map(shares.length, shard -> new Router().route(tilesOf(shard)));
  }

  private static long cost(Tile tile) {
    return OPERATIONS_PER_TILE + tile.work;
  }

  int count() {
    return firstTiles.length - 1;
  }

  List<Tile> tilesOf(int shard) {
    return tiles.subList(firstTiles[shard], firstTiles[shard + 1]);
  }

  long workOf(int shard) {
    return tilesOf(shard).stream().mapToLong(Sharding::cost).sum();
  }

  /// The rows that may load a ball of a shard.
  List<Copies> rowsOf(int shard) {
    return copies.stream().flatMap(byTarget -> byTarget.get(shard).stream()).toList();
  }

  boolean isShared(int row) {
    return stiffness[row] > 1;
  }

  float stiffness(int row) {
    return stiffness[row];
  }

  /// Finds the shards that the rows of one shard reach.
  private final class Router {
    private final List<List<Copies>> byTarget = new ArrayList<>();
    private final int[] reachedTiles = new int[count()];
    private final int[] reachedShards = new int[count()];

    List<List<Copies>> route(List<Tile> sources) {
      while (byTarget.size() < count()) {
        byTarget.add(new ArrayList<>());
      }
      for (Tile source : sources) {
        route(source, source.firstRow, source.firstDisc, source.dropTargets);
        route(source, source.firstDisc, source.endRow, source.discTargets);
      }
      return byTarget;
    }

    private void route(Tile source, int from, int to, List<Tile> targets) {
      boolean atBorder = false;
      for (int target = 0; from < to && !atBorder && target < targets.size(); target++) {
        atBorder = targets.get(target).shard != source.shard;
      }
      for (int row = from; row < to; row++) {
        if (atBorder) {
          routeAtBorder(source, row, targets);
        } else {
          copy(source, row, source.shard);
        }
      }
    }

    /// A row always reaches its own tile.
    private void routeAtBorder(Tile source, int row, List<Tile> targets) {
      double[] vectors = lp.rows.vectors;
      double limit = lp.maxChordToMiddle(row);
      int shards = 0;
      for (Tile target : targets) {
        if (Vectors.squaredChord(vectors, 3 * row, target.chart.origin, 0, 3) <= limit * limit
            && reachedTiles[target.shard]++ == 0) {
          reachedShards[shards++] = target.shard;
        }
      }
      int sum = 0;
      int squares = 0;
      for (int index = 0; index < shards; index++) {
        int shard = reachedShards[index];
        sum += reachedTiles[shard];
        squares += reachedTiles[shard] * reachedTiles[shard];
        reachedTiles[shard] = 0;
        copy(source, row, shard);
      }
      stiffness[row] = (float) (sum * sum) / squares;
    }

    private void copy(Tile source, int row, int shard) {
      List<Copies> sent = byTarget.get(shard);
      if (sent.isEmpty() || sent.getLast().source != source) {
        sent.add(new Copies(source));
      }
      sent.getLast().add(row);
    }
  }
}
