package depot.bound.raster;

import static java.util.Objects.requireNonNull;

import depot.geometry.Space;
import depot.search.schedule.WorkerTask;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/// A worker's part of a round or a proof of the [RasterLp].
public final class ShardTask implements WorkerTask {
  static final int MAX_SETTINGS_BYTES = 128;

  private @Nullable Shard shard;

  public ShardTask() {}

  /// For a thread of the programme's own process, which shares its tables.
  ShardTask(TiledLp lp) {
    shard = new Shard(lp.scale, lp.kernels);
  }

  @Override
  public ByteBuffer answer(boolean first, ByteBuffer message, Runnable checkpoint) {
    if (!first) {
      return requireNonNull(shard).resume(message, checkpoint);
    }
    Space space = message.get() != 0 ? Space.GEO : Space.EUCLIDEAN_2;
    var scale = new LpScale(space, message.getDouble(), message.getDouble(), message.getInt());
    if (shard == null || !shard.scale.equals(scale)) {
      shard = new Shard(scale, scale.newTables());
    }
    return shard.begin(message, checkpoint);
  }

  /// The start of a first message.
  static void writeSettings(TiledLp lp, boolean proving, long seed, ByteBuffer message) {
    message.put(flag(lp.space == Space.GEO));
    message.putDouble(lp.scale.firstBound()).putDouble(lp.side).putInt(lp.scale.proofNodes());
    message.put(flag(proving)).putLong(seed).putDouble(lp.bound);
    Round round = lp.round;
    Round.Effort effort = round.effort();
    message.putInt(effort.proofLines()).putDouble(effort.pricingShare());
    message.putDouble(effort.minDropWeight()).putInt(effort.dropSquares());
    message.put(flag(round.generating())).putDouble(round.progress());
    message.putFloat(round.step()).putFloat(round.tolerance());
    message.putInt(round.lines()).putInt(round.nodes()).putInt(round.newBalls());
  }

  static Round readRound(ByteBuffer message) {
    return new Round(
        new Round.Effort(
            message.getInt(), message.getDouble(), message.getDouble(), message.getInt()),
        message.get() != 0,
        message.getDouble(),
        message.getFloat(),
        message.getFloat(),
        message.getInt(),
        message.getInt(),
        message.getInt());
  }

  static byte flag(boolean value) {
    return (byte) (value ? 1 : 0);
  }
}
