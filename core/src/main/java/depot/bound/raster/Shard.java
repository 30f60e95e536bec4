package depot.bound.raster;

import static java.lang.Float.float16ToFloat;
import static java.lang.Float.floatToFloat16;

import depot.search.schedule.WorkerTask;
import depot.spatial.KdTree;
import depot.spatial.Vectors;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/// One thread's part of a [ShardedRound], whose comment has the layout of the messages: some tiles
/// with their balls, and a copy of every row that reaches them.
final class Shard extends TiledLp {
  private final TileGrid grid;
  private final TileWorker worker;

  /// The tiles whose balls it has, in the order of the first message.
  private final List<Tile> own = new ArrayList<>();

  /// Those, and the tiles of its rows. The next task reuses their buffers.
  private Map<Long, Tile> tiles = new TreeMap<>();

  private Runnable checkpoint = () -> {};

  /// For each row: its [ShardedRound#SHARED] and [ShardedRound#OWNED] bits, its step before it was
  /// stiffened, and its trial value less its anchor as of the last exchange.
  private byte[] flags = {};

  private float[] plainSteps = {};
  private float[] agreedSlacks = {};
  private boolean hasSwept;

  Shard(LpScale scale, KernelTables kernels) {
    super(scale, kernels);
    grid = new TileGrid(space, side);
    worker = new TileWorker(this, new SplittableRandom(0));
    workers.add(worker);
  }

  @Override
  void forEachTile(BiConsumer<TileWorker, Tile> task) {
    var order = new ArrayList<>(own);
    Collections.shuffle(order, worker.random);
    for (Tile tile : order) {
      checkpoint.run();
      task.accept(worker, tile);
      tile.work += worker.takeOperations();
    }
  }

  /// Answers a first message, from after its scale.
  ByteBuffer begin(ByteBuffer message, Runnable newCheckpoint) {
    checkpoint = newCheckpoint;
    boolean proving = message.get() != 0;
    worker.random = new SplittableRandom(message.getLong());
    bound = message.getDouble();
    round = ShardTask.readRound(message);
    hasSwept = false;
    readTiles(message);
    if (proving) {
      makeFeasible();
      ByteBuffer reply = WorkerTask.allocate(Integer.BYTES + Float.BYTES * flags.length);
      reply.putInt(own.size());
      for (float weight : rows.anchors) {
        reply.putFloat(weight);
      }
      return reply;
    }
    build();
    return writeChanges(0);
  }

  /// Answers a later message.
  ByteBuffer resume(ByteBuffer message, Runnable newCheckpoint) {
    checkpoint = newCheckpoint;
    readChanges(message);
    boolean last = message.get() != 0;
    while (message.hasRemaining()) {
      // After the last sweep of a message, the anchors wait for the other shards' changes.
      if (hasSwept) {
        rows.moveAnchors();
      }
      sweep(Sweep.values()[message.get()]);
      hasSwept = true;
    }
    return last ? writeResult() : writeChanges(0);
  }

  private void readTiles(ByteBuffer message) {
    Map<Long, Tile> earlier = tiles;
    tiles = new TreeMap<>();
    own.clear();
    var middles = new double[3 * message.getInt()];
    for (int at = 0; at < middles.length; at += 3) {
      Tile tile = tileAt(message.getLong(), earlier);
      tile.balls.read(message);
      own.add(tile);
      System.arraycopy(tile.chart.origin, 0, middles, at, 3);
    }
    var ownByMiddle = new KdTree(new Vectors(3, middles));
    int count = message.getInt();
    rows = new RowArrays(count);
    flags = new byte[count];
    plainSteps = new float[count];
    agreedSlacks = new float[count];
    double dropChord = dropChord();
    for (int row = 0; row < count; ) {
      Tile source = tileAt(message.getLong(), earlier);
      source.firstRow = row;
      source.firstDisc = row;
      source.endRow = row + message.getInt();
      for (; row < source.endRow; row++) {
        readRow(message, row, dropChord);
        source.firstDisc += rows.rows[row].isDrop() ? 1 : 0;
      }
      forEachTarget(
          ownByMiddle,
          source,
          source.firstRow,
          source.firstDisc,
          (target, it) -> target.dropSources.add(it));
      forEachTarget(
          ownByMiddle,
          source,
          source.firstDisc,
          source.endRow,
          (target, it) -> target.discSources.add(it));
    }
  }

  private Tile tileAt(long key, Map<Long, Tile> earlier) {
    return tiles.computeIfAbsent(
        key,
        _ -> {
          Tile tile = earlier.computeIfAbsent(key, _ -> new Tile(key, grid.chart(key)));
          tile.dropSources.clear();
          tile.discSources.clear();
          tile.work = 0;
          return tile;
        });
  }

  private void readRow(ByteBuffer message, int number, double dropChord) {
    var row =
        new Row(space, new double[] {message.getDouble(), message.getDouble()}, message.get());
    row.hole = row.isDrop() ? 0 : message.getDouble();
    row.weight = message.getFloat();
    place(row, number, dropChord);
    flags[number] = message.get();
    float step = float16ToFloat(message.getShort());
    plainSteps[number] = step;
    agreedSlacks[number] = step * float16ToFloat(message.getShort());
    rows.steps[number] = isShared(number) ? step * float16ToFloat(message.getShort()) : step;
    rows.trials[number] = row.weight + agreedSlacks[number];
  }

  /// Links a tile to every own tile that some of its rows may reach.
  private void forEachTarget(
      KdTree ownByMiddle, Tile source, int from, int to, BiConsumer<Tile, Tile> link) {
    double[] middle = source.chart.origin;
    double range = 0;
    for (int row = from; row < to; row++) {
      double offset = Math.sqrt(Vectors.squaredChord(rows.vectors, 3 * row, middle, 0, 3));
      range = Math.max(range, offset + maxChordToMiddle(row));
    }
    if (from < to && !own.isEmpty()) {
      ownByMiddle.within(middle, 0, range, target -> link.accept(own.get(target), source));
    }
  }

  private boolean isShared(int row) {
    return (flags[row] & ShardedRound.SHARED) != 0;
  }

  private void readChanges(ByteBuffer message) {
    for (int row = 0; row < flags.length; row++) {
      if (isShared(row)) {
        agreedSlacks[row] -= plainSteps[row] * float16ToFloat(message.getShort());
        rows.anchors[row] = message.getFloat();
        rows.trials[row] = rows.anchors[row] + agreedSlacks[row];
      }
    }
  }

  private ByteBuffer writeChanges(int spareBytes) {
    ByteBuffer reply = WorkerTask.allocate(ShardedRound.CHANGE_BYTES * flags.length + spareBytes);
    for (int row = 0; row < flags.length; row++) {
      if (isShared(row)) {
        float slack = rows.trials[row] - rows.anchors[row];
        reply.putShort(floatToFloat16((agreedSlacks[row] - slack) / rows.steps[row]));
        if ((flags[row] & ShardedRound.OWNED) != 0) {
          reply.putFloat(rows.anchors[row]);
        }
      }
    }
    return reply;
  }

  private ByteBuffer writeResult() {
    int tileBytes = own.stream().mapToInt(tile -> Long.BYTES + tile.balls.maxBytes()).sum();
    ByteBuffer reply = writeChanges(tileBytes + Double.BYTES + Integer.BYTES);
    rows.moveAnchors();
    reply.putDouble(overloadSum).putInt(overloadCount);
    for (int row = 0; row < flags.length; row++) {
      if (!isShared(row)) {
        reply.putFloat(rows.anchors[row]);
      }
    }
    for (Tile tile : own) {
      tile.balls.write(reply.putLong(tile.work));
    }
    return reply;
  }
}
