package depot.bound.raster;

import static java.lang.Float.float16ToFloat;
import static java.lang.Float.floatToFloat16;

import depot.bound.raster.Sharding.Copies;
import depot.bound.raster.TiledLp.Sweep;
import depot.search.schedule.ParallelLoop;
import depot.search.schedule.SharedJob;
import depot.search.schedule.WorkerTask;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/// The sweeps of one round, or one proof, on many [Shard]s. They get all that they need in their
/// first message, and return all that they have changed in their last reply.
///
/// A row that reaches several shards is *shared*, and the shard of its tile *owns* it. Every few
/// sweeps the shards exchange what they have added to its cover. Each would correct the whole of an
/// overload, and together they would diverge. So, as in CoCoA+ (Ma and others, 2015), each copy
/// takes a step that is longer by the number of shards, and so expects the others to do as it does.
///
/// ```
/// first    = settings count:4 (key:8 balls)* count:4 (key:8 count:4 row*)*
/// row      = coordinates:16 size:1 [hole:8] weight:4 flags:1 step:2 worth:2 [stiffness:2]
/// later    = (cover:2 anchor:4)* last:1 sweep:1*             one pair for each shared row
/// reply    = (cover:2 [anchor:4])* [result]                  the anchor of an owned row
/// result   = overload:12 anchor:4* (work:8 balls)*           the rows that are not shared
/// a proof's reply = tiles:4 weight:4*
/// ```
///
/// Fields of two bytes are half-precision floats. A proof reads none of them.
final class ShardedRound {
  static final int SHARED = 1;
  static final int OWNED = 2;
  static final int CHANGE_BYTES = Short.BYTES + Float.BYTES;

  private static final int MAX_ROW_BYTES = 36;
  private static final int TILE_HEADER_BYTES = Long.BYTES + Integer.BYTES;

  /// Twice as many lose 0.2% of the bound.
  private static final int SWEEPS_PER_EXCHANGE = 3;

  /// The last rounds exchange after every sweep, or the proof would find overloads at the borders.
  private static final double MAX_STEP_TO_EXCHANGE_ALWAYS = 0.1;

  private static final Tile.Balls NO_BALLS = new Tile.Balls();

  private final TiledLp lp;
  private final RowArrays rows;
  private final int tileCount;
  private final SharedJob job;
  private final ParallelLoop loop;
  private final Sharding sharding;

  /// For each shard, the numbers of its rows and of the shared ones, in the order of its message.
  private final int[][] copied;

  private final int[][] shared;

  ShardedRound(TiledLp lp, List<Tile> tiles, SharedJob job, ParallelLoop loop) {
    this.lp = lp;
    this.rows = lp.rows;
    this.tileCount = tiles.size();
    this.job = job;
    this.loop = loop;
    sharding = new Sharding(lp, tiles, job.shares(), loop);
    copied = new int[sharding.count()][];
    shared = new int[sharding.count()][];
  }

  /// Does what [TiledLp#build] and these sweeps do, with a move of the anchors after each.
  void solve(List<Sweep> sweeps) {
    List<ByteBuffer> replies = begin(false);
    int period = lp.round.step() > MAX_STEP_TO_EXCHANGE_ALWAYS ? SWEEPS_PER_EXCHANGE : 1;
    var addedCover = new float[rows.anchors.length];
    for (int from = 0; from < sweeps.size(); from += period) {
      sumChanges(replies, addedCover);
      int to = Math.min(sweeps.size(), from + period);
      List<Sweep> next = sweeps.subList(from, to);
      replies = job.step(shard -> laterMessage(shard, addedCover, next, to == sweeps.size()));
    }
    sumChanges(replies, addedCover);
    rows.moveAnchors();
    lp.overloadSum = replies.stream().mapToDouble(ByteBuffer::getDouble).sum();
    lp.overloadCount = replies.stream().mapToInt(ByteBuffer::getInt).sum();
    List<ByteBuffer> results = replies;
    loop.forEach(sharding.count(), shard -> readResult(shard, results.get(shard)));
    job.finish(sharding::workOf);
  }

  /// Does what [TiledLp#makeFeasible] does. Each row keeps the least weight that any shard has left
  /// it, so every tile is proved for weights that are no lower than the final ones.
  void makeFeasible() {
    List<ByteBuffer> replies = begin(true);
    int provedTiles = replies.stream().mapToInt(ByteBuffer::getInt).sum();
    if (provedTiles != tileCount) {
      throw new IllegalStateException(
          "the shards proved %s tiles of %s".formatted(provedTiles, tileCount));
    }
    for (int shard = 0; shard < sharding.count(); shard++) {
      for (int row : copied[shard]) {
        float proved = replies.get(shard).getFloat();
        rows.anchors[row] = rows.anchors[row] > 0 ? Math.min(rows.anchors[row], proved) : 0;
      }
    }
  }

  private List<ByteBuffer> begin(boolean proving) {
    long seed = loop.random().nextLong();
    return job.step(shard -> firstMessage(shard, proving, seed + shard));
  }

  private ByteBuffer firstMessage(int shard, boolean proving, long seed) {
    List<Tile> tiles = sharding.tilesOf(shard);
    List<Copies> sources = sharding.rowsOf(shard);
    var numbers = new int[sources.stream().mapToInt(source -> source.count).sum()];
    ByteBuffer message =
        WorkerTask.allocate(
            ShardTask.MAX_SETTINGS_BYTES
                + tiles.stream().mapToInt(tile -> Long.BYTES + tile.balls.maxBytes()).sum()
                + TILE_HEADER_BYTES * (sources.size() + 1)
                + MAX_ROW_BYTES * numbers.length);
    ShardTask.writeSettings(lp, proving, seed, message);
    message.putInt(tiles.size());
    for (Tile tile : tiles) {
      (proving ? NO_BALLS : tile.balls).write(message.putLong(tile.key));
    }
    message.putInt(numbers.length);
    int written = 0;
    for (Copies source : sources) {
      message.putLong(source.source.key).putInt(source.count);
      for (int index = 0; index < source.count; index++) {
        numbers[written++] = source.rows[index];
        writeRow(source.rows[index], source.source.shard == shard, message);
      }
    }
    copied[shard] = numbers;
    shared[shard] = Arrays.stream(numbers).filter(sharding::isShared).toArray();
    return message;
  }

  private void writeRow(int number, boolean owned, ByteBuffer message) {
    Row row = rows.rows[number];
    message.putDouble(row.coordinates[0]).putDouble(row.coordinates[1]).put((byte) row.size);
    if (!row.isDrop()) {
      message.putDouble(row.hole);
    }
    message.putFloat(rows.anchors[number]);
    message.put((byte) ((sharding.isShared(number) ? SHARED : 0) | (owned ? OWNED : 0)));
    message.putShort(floatToFloat16(rows.steps[number]));
    message.putShort(floatToFloat16((float) rows.worths[number]));
    if (sharding.isShared(number)) {
      message.putShort(floatToFloat16(sharding.stiffness(number)));
    }
  }

  /// Each shared row takes its owner's anchor, and the cover that all shards have added.
  private void sumChanges(List<ByteBuffer> replies, float[] addedCover) {
    Arrays.fill(addedCover, 0);
    for (int shard = 0; shard < sharding.count(); shard++) {
      ByteBuffer reply = replies.get(shard);
      List<Tile> own = sharding.tilesOf(shard);
      int firstOwned = own.isEmpty() ? 0 : own.getFirst().firstRow;
      int endOwned = own.isEmpty() ? 0 : own.getLast().endRow;
      for (int row : shared[shard]) {
        float cover = float16ToFloat(reply.getShort());
        addedCover[row] += cover;
        rows.trials[row] -= rows.steps[row] * cover;
        if (row >= firstOwned && row < endOwned) {
          float anchor = reply.getFloat();
          rows.trials[row] += anchor - rows.anchors[row];
          rows.anchors[row] = anchor;
        }
      }
    }
  }

  @SuppressWarnings("EnumOrdinal") // The order of the sweeps' kinds is part of the format.
  private ByteBuffer laterMessage(int shard, float[] addedCover, List<Sweep> sweeps, boolean last) {
    ByteBuffer message =
        WorkerTask.allocate(CHANGE_BYTES * shared[shard].length + 1 + sweeps.size());
    for (int row : shared[shard]) {
      message.putShort(floatToFloat16(addedCover[row])).putFloat(rows.anchors[row]);
    }
    message.put(ShardTask.flag(last));
    sweeps.forEach(sweep -> message.put((byte) sweep.ordinal()));
    return message;
  }

  private void readResult(int shard, ByteBuffer reply) {
    for (int row : copied[shard]) {
      if (!sharding.isShared(row)) {
        rows.anchors[row] = reply.getFloat();
      }
    }
    for (Tile tile : sharding.tilesOf(shard)) {
      tile.work = reply.getLong();
      tile.balls.read(reply);
    }
  }
}
